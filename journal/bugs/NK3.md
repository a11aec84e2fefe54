# NK3: the check for missing files refused a sound folder

**Found by** a model acting as tester, on the first fixes, before any release had the bug.

**How it showed.** A hashistore of v0.8.0 was killed as it was given a copy, and was next started on the new program. That refused it for good.

**Cause.** v0.8.0 saved the record before it made the log.

**Fix.** A learner's copy that never had its log is dropped ([NK9](NK9.md)), and its leader gives it again. The rule for new copies makes that safe.

**What is left.** The same crash in the few milliseconds in which a store founds a region cannot be told from a lost log. One start on v0.8.0 mends it.

**Test.** `TestOnlyALearnersCopyIsGivenUpIfItLacksItsLog`.
