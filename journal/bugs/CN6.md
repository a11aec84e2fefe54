# CN6: a restore took the operator's word from a file (also MN9)

**Found by** a model acting as a tester, on the programs of 528707f1.

**How it showed.** With `time-floor` in a file, a plain `quarry restore` made a cluster that was open.

**Cause.** `--time-floor` and `--id-floor` of `restore` and `recover` lacked the tag that keeps them to the command line.

**Fix.** They have it, and a file with either is refused.

**Cost.** Scripts that set them elsewhere must type them.

**Test.** `TestTheFloorsOfARestoreMustBeTyped`. `TestATimeInAConfigFileNeedsNoQuotes` used `time-floor`, and now uses `after`.
