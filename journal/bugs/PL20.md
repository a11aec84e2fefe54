# PL20: a giver deleted its copy on the taker's word

**Found by** a model acting as a tester, on the programs of 94ca7c1.

**How it showed.** A taker that was cut off from the replicas acknowledged a region. It was removed, since the map showed it as a peer only, and the keys were gone.

**Cause.** The receipt said only that the taker's disk had the region.

**Fix.** A receipt now says that the map has saved the taker, and the giver deletes only once it sees that in the map itself. The library decides it.

**Test.** `TestNodeConforms/ownership`, with the planted bug `node-9-delete-on-the-takers-word`.
