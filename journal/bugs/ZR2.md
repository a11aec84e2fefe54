# ZR2: keys were made anew though their store had gone back to the old cluster

- **Found by:** A model acting as tester, on the real programs.
- **How it showed:** A replicated store registered in the closed cluster, returned to the old one, and was given up. Two stores confirmed writes to one key.
- **Cause:** The old replicas were asked only if a store that was given up had never registered.
- **Fix:** They are also asked if it has given no mark here.
- **Cost:** Such a survey can wait for one timeout.
- **Test:** `TestAStoreThatSavedNothingHereMayHaveGoneBack`.
