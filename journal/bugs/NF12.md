# NF12: a start that was refused had already claimed the folder

**Found by** a model acting as a tester, on the programs of c3b6397b. It is [NF9](NF9.md) again.

**How it showed.** The restored group's sink was first started plainly, and refused. With `--after` it was then admitted, and lost 20 of 20 changes.

**Cause.** The refusal came after the folder had been given that group's cuts.

**Fix.** The rule is now about skipping, however it comes about: a folder with no cuts is not claimed if `--after` is given, or if any part's marker is past its checkpoint, unless all its markers agree.

**Cost.** None beyond NF9's.

**Test.** `TestAFolderThatNamesNoSourceIsJudgedByItsMarkers`.
