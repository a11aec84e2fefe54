# JW3: a full disk left hashistore unable to start

**Found by** a model acting as tester, on the programs of 53a99d6f.

**How it showed.** The disk filled as the store was given a copy. With room again, it died at every start.

**Cause.** The copy's record was saved first, and bbolt then left a log that was cut short.

**Fix.** The log is made before the record is saved, and a folder that no record names is deleted. A learner's copy that an earlier release left so is given up, and sent again ([NK3](NK3.md)).

**Test.** `TestACopyWhoseLogCouldNotBeMadeStopsNoStart`.
