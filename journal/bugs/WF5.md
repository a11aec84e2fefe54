# WF5: gaps in the map hold up another store's region

**Found by** a model acting as a tester, on the programs of f90d3deb.

**How it shows.** A store wrongly kept 1,000 ranges, released them, and did not report the rest. The heir's reported region stood still.

**Cause.** That of [WF1](WF1.md), with claims to the gaps filling the room.

**Fix.** That of WF1. It was not enough: the heir's survey never got past its keys that still had to wait. So its lists now also ask for watched keys that are free.

**Test.** `TestAnHeirWithTooManyOffersDoesNotWaitForAnotherThatAttachesNone`.
