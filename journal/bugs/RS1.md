# RS1: an old copy kept out an owner that a wrong report had evicted

**Found by** a model that ran the old cases again.

**How it showed.** After a reset of some keys, an old copy was reported twice. The owner was then outdated until a second reset.

**Cause.** The second report took the reset's mark off the keys, and the owner met its own tombstone.

**Fix.** From version 7, [no earlier tombstone stands](../ownership/after-a-reset.md) on keys that were reset.

**Cost.** Format 7 of the tree. Any ID that left before the reset can return on those keys, if it is newer than all that holds them. `TestResetWaivesTombstonesOnlyInItsOwnRange` said otherwise, and now does so for version 6 and for later tombstones.

**Test.** `TestAnOwnerThatWasEvictedBeforeAResetReplacesAnOlderCopy`, with and without runs, and `TestAfterAResetTheOwnerGetsInAndTheWrongReportStaysOut`.
