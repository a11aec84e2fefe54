# YC13: a node of v0.5.0 released a region to one that could not read it

**Found by** a model acting as tester, before any release had the bug.

**How it shows.** In an upgrade, a region is moved from a node of v0.5.0 to a new one. Nobody serves it.

**Cause.** The fix for [CM3](CM3.md) used `GET /stores/ID` to ask what had arrived. v0.5.0 makes its offers by that request, and took the answer for consent.

**Fix.** The question has a path of its own, so the offer is refused again. It costs nothing.

**Tests.** `TestUpgradeRefusesTheOfferOfANodeWithoutClaims`. `TestUpgradeMovesRegionsBetweenOldAndNewStores` moves a region each way between v0.6.0 and this release, with both example stores.
