# AW1: a store makes a restored cluster's IDs jump

- **Found by:** A model acting as tester, on the real programs.
- **How it shows:** A new store gave a highest region ID just above the counter. It waited 10 s, and the IDs then jumped by what a restore allows for a day, which was the backup's age. A restore of a backup from just before started below them. It can repeat one only if no store that saw the jump returns.
- **Cause:** A restored cluster takes any ID above its own as proof that the lost one had jumped, and `passJump` passes all that the lost one can have handed out since. [The rule against jumps](../ownership/jumps.md) judges the store's own ID, and not where that allowance leads. v0.7.0 has the same allowance.
- **Fix:** From version 8 a restored cluster refuses any store whose ID is above its counter, and advises the floor after the allowance. So the operator makes that jump too, and is told to back up.
- **Cost:** Two restores in quick succession, the second on a slow clock, can need `raise-floors`.
- **Tests:** `TestNoStoreMovesACounterPastTheNextRestoresFloor`, which had exempted this case, and `TestARestoredClusterPassesWhatAStoreHasUsed`.
