# TF9: a wrong report let a live store be removed with the only copy

**Found by** a model acting as a tester of the fixes.

**How it showed.** A wrong report covered a draining store's regions, and `quarry store remove` then said to delete its data.

**Cause.** The check read only the map.

**Fix.** A store that is up, and answers roll calls, is asked when it is to be removed. The removal waits for its next two reports.

**Test.** `TestAStoreIsNotRemovedWhileItHasACopyThatTheMapDoesNotShow`.

**What failed, and wrong guesses.** A roll call at the start of the drain would be too early. A store that is down, or answers no roll calls, cannot be asked.
