# NK3: the check for missing files refused a sound folder

**Found by** a model acting as tester, on the first fixes, before any release had the bug.

**How it showed.** A hashistore of v0.8.0 was killed as it was given a copy, and was next started on the new program. That refused it for good.

**Cause.** v0.8.0 saved the record before it made the log.

**Fix.** A learner's copy that never had its log is dropped ([NK9](NK9.md)), and its leader gives it again. The rule for new copies makes that safe.

So is a founder's, if the kit's record does not yet have its region's ID: the kit serves a region only after saving that, and grants it again.

**What is left.** If that record was saved in the few milliseconds before the log was made, the folder is byte for byte one that has served writes and lost the log, but for the mark's number. It must be refused, so it can have no case. One start on v0.8.0 mends it, and would give the other folder an empty log, so the operator must know which it is.

**Test.** `TestOnlyALearnersCopyIsGivenUpIfItLacksItsLog` and `TestAFoundersCopyIsGivenUpOnlyIfTheKitNeverKnewItsRegion`.
