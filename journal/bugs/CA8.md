# CA8: one large open transaction froze its feed server again and again

**Found by** a model acting as a tester.

**How it showed.** With 1.5 million writes open on one store, a feed of another store stood still for 3 to 11 s at a time, and a server with `--memory 512MiB` took 870.

**Cause.** Every 750 ms, `Progress` made and sorted two marks for each hold, under the lock of a zone that `Advance` needs. It then joined them into one.

**Fix.** It tells apart only a zone's first few hundred holds. The remaining pieces each stand at their lowest hold, which the tree of holds has at hand. `quarry lag` also passes over the holds that cannot be among its worst.
The same case now peaks at 196 MiB, with no stall.

**Cost.** Past those holds, a successor replays a whole piece from its oldest hold. A transaction that retention has given up on is still walked, without allocating, so that it hides no other.
Each open write still takes about 100 bytes at its holder and standby.

**Test.** `TestProgressDoesNotLookAtEachHoldOfALargeTransaction`.
