# AW1: a store makes a restored cluster's IDs jump

- **Found by:** A model acting as tester, on the real programs.
- **How it shows:** A new store gave a highest region ID just above the counter. It waited 10 s, and the IDs then jumped by what a restore allows for a day, which was the backup's age. A restore of a backup from just before started below them. It can repeat one only if no store that saw the jump returns.
- **Cause:** A restored cluster takes any ID above its own as proof that the lost one had jumped, and `passJump` passes all that the lost one can have handed out since. [The rule against jumps](../jumps.md) judges the store's own ID, and not where that allowance leads. v0.7.0 has the same allowance.
- **State:** Open. The case is in `test/known/restores`.
- **Worked out, and not built:** From version 8, refuse wherever `passJump` would act on an ID above the counter, and advise the floor after the allowance. A restore on a slightly slow clock could then need `raise-floors` too, and `TestARestoredClusterPassesWhatAStoreHasUsed` expects such a store to be taken.
