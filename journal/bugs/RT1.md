# RT1: numbers that only a lost store saw are handed out again

- **Found by:** A model that read the code, and another that then showed it on the real programs.
- **How it showed:** After `raise-floors`, a write and a restore that gave the writer up, the key's next commit was earlier than its last.
- **Cause:** The floors come from the backup, the clock and the stores that return.
- **Fix:** For IDs, [rolls](../ownership/rolls.md) now carry the last one, so any store that was running shows a jump, as its ticks already do for timestamps.
- **What is left:** a jump that no returning store saw. Whatever floor is chosen, take a second history in which the counters were raised past it while those stores were down. The backup, the clock and their folders are the same.
  A margin only moves the limit, and asking for `--time-floor` at each give-up only moves the guess to the operator. A feed server or subscriber may know, but need not survive, and a subscriber comes only once numbers have been handed out.
- **Cost:** None.
- **Test:** `TestARestoreLearnsFromStoresWithClaims`: "IDs that no store used are not handed out again". What is left is in `test/known/restores`.
