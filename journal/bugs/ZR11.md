# ZR11: rolls lost the retention point once the last store without InheritsExpiry was removed

- **Found by:** A model acting as tester, on the real programs.
- **How it showed:** After a restore with `--keep-feeds`, a feed resolved past a change that this store had discarded before it passed its keys on.
- **Cause:** Rolls had the point only while such a store was listed.
- **Fix:** A removed one counts too. A store that sets the flag only after it has passed keys on is not covered.
- **Cost:** In such a cluster, a restore expires the feeds from before the point for good.
- **Test:** `TestARollKeepsTheRetentionPointOnceAStoreThatInheritsNoneIsRemoved`.
