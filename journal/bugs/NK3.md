# NK3: the check for missing files refused a sound folder

**Found by** a model acting as tester, on the first fixes, before any release had the bug.

**How it showed.** A hashistore of v0.8.0 was killed as it was given a copy, and was next started on the new program. That refused it for good.

**Cause.** v0.8.0 saved the record before it made the log.

**Fix.** A learner's copy that never had its log is dropped ([NK9](NK9.md)), and its leader gives it again. The rule for new copies makes that safe.

So is a founder's, if the kit's record does not yet have its region's ID: the kit serves a region only after saving that, and grants it again.

If it has the ID, the mark may still show that the region never had a write, which takes a founder seven saves. A store of v0.8.0 that could not make its first log had three, in four runs of four, and one that had confirmed a write had twelve. Below seven the log is now made, which covers a store that was started with `-first`.

**What is left.** If a store has saved more, as when a survey gives it keys later, and that record was saved in the few milliseconds before the log was made, the folder is byte for byte one that has served writes and lost the log, but for the mark's number. It must be refused, so it can have no case. One start on v0.8.0 mends it, and would give the other folder an empty log, so the operator must know which it is.

**Test.** `TestOnlyALearnersCopyIsGivenUpIfItLacksItsLog`, `TestAFoundersCopyIsGivenUpOnlyIfTheKitNeverKnewItsRegion` and `TestAFoundersLogIsMadeAnewOnlyIfTheStoreHasSavedTooLittleForAWrite`.
