# JU2: the way out of a lost majority went in a circle

**Found by** a model acting as a tester, following the manual of v0.8.0.

**How it showed.** After two of a region's three stores had been given up, `quarry survey` advised draining the third. The drain was refused because of that region, and advised the survey.

**Cause.** A drain is refused if any region could not move, and such a region never can.

**Fix.** The check leaves out a region of which half the peers or more are on stores that have been removed. One whose stores are only down still refuses the drain, since they may come back.
The status and the runbook now name the survey and the drain.

**Cost.** Such a drain never ends by itself: the store must be stopped and given up, as the survey says.

**Test.** `TestARegionThatHasLostItsMajorityKeepsNoStoreFromBeingDrained`.
