# TF10: `examples/store` under a new ID hid that history was lost

**Found by** a model acting as a tester of the fixes.

**How it showed.** After a give-up and a reset, a feed from before skipped the lost writes with no error.

**Cause.** It looked only for its own ID among the stores that had not been removed.

**Fix.** Any removed store counts as a predecessor.

**Test.** `TestTheSmallExampleStoreAdmitsItsLostHistory`.
