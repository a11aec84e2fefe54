# JT1: one tenant took all of every feed server's memory

**Found by** a model acting as a tester, with the unchanged programs of v0.8.0.

**How it showed.** With about 6,250 feeds of long keys, no other tenant or administrator got a feed from any server.

**Cause.** One pool served all in order of arrival.

**Fix.** [A share for each holder](../operating/shares.md). A piece that one server passes to another names whose it is, or a tenant could fill each server through the others.

**Test.** `TestATenantLeavesEachFeedServerMemoryForOthersThoughItComesThroughAnother`.

**Catching up.** Permits went by connection, so a holder with 20 had 20 turns to another's one. Holders now take turns (`TestAHolderWithManyConnectionsCatchesUpNoFasterThanOneWithOne`).
Each connection still gets a step without a permit four times a second, which keeps it alive.

**Cost.** One tenant can have half of what a server's memory allows, and any other certificate fifteen sixteenths.

**Reads** on a replica went by connection too, and [now go by holder](../requests/shares-of-reads.md): `TestATenantGainsNoTurnsByOpeningMoreConnections`.
