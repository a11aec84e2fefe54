# WR6: a recovery forgot that a store may have strayed

- **Found by:** A model acting as tester, on the real programs.
- **How it showed:** A restored cluster gave up a store that ran on in the old one, and was recovered. A survey then made its keys anew, and both confirmed writes.
- **Cause:** Founding cleared the note by which a survey knows to ask the old replicas.
- **Fix:** The note is kept until keys have been made anew.
- **Cost:** None.
- **Test:** `TestARecoveryRemembersThatAStoreMayHaveStrayed`.
