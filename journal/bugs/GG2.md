# GG2: readers that dialled anew for each read starved all others

**Found by** a model acting as a tester, in the [shares of reads](../requests/shares-of-reads.md), before their release.

**How it showed.** A tenant's 32 workers made a connection for each large read. Another tenant and a feed server then got at most one page of a scan in 20 s, against 232 and 479 when the workers kept their connections. A feed server's watch of the map starved too, so every feed stopped. Both cases now pass: 1,526 and 2,626 pages, and a lag of 0.12 s.

**Cause.** A party's price was put on its connections, and ended with them. And a new connection began at the lane's virtual time, which only a connection that had been charged could move. By reading, v0.8.0 has that second fault too.

**Fix.** Parties take turns, each with an account of its own, and connections take turns within their party. At both levels the point where newcomers begin moves on with all work.

**What failed.** Moving the virtual time itself: it overtook clients that were waiting, and equal shares were 22% apart.

**Tests.** `TestATenantGainsNoTurnsByDiallingAnewForEachRead` and `TestConnectionsThatComeAndGoStarveNoOtherOfTheSameHolder`.

**Cost.** A second heap on the way of a heavy client's turn.

**GA7,** which another tester found in that fix: a party was forgotten with its last connection, so a single worker that dialled anew still paid nothing, and others got a tenth of their pages. About a thousand parties are now kept beyond those that are connected. `TestATenantStillOwesForALongReadOnceItHasHungUp` shows it.
