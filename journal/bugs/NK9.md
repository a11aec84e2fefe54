# NK9: an old record had a region's only copy dropped

**Found by** a model acting as tester, on the first fixes, before any release had the bug.

**How it showed.** A copy of a hashistore folder was brought up to date only in part, and its record still called the store a learner. The store dropped what was by then the only copy, and its new mark made the true folder look old.

**Cause.** The fix of [NK3](NK3.md) forgave every learner's missing or older file, on the word of a record that may be as old.

**Fix.** It forgives only a copy whose log the kit's record has never counted.

**Test.** `TestOnlyALearnersCopyIsGivenUpIfItLacksItsLog`.
