# PR2: the planner dropped live peers before dead ones

**Found by** a model acting as a tester, on the programs of 94ca7c1.

**How it showed.** With fewer `--peers` and a dead store, regions ended on one live and one dead store, and their orders could never finish.

**Cause.** Steps removed peers in the order of the region's list. A store that had been silent for 15 s counted as working, and a live draining peer went before a dead one.

**Fix.** A store that has missed a report takes nothing. Surplus peers are chosen, and then removed, in the order lost, silent, draining.

**Test.** `TestNoStepCostsARegionItsLiveMajority` checks after every step of 500 seeded plans.
