# ZR5: a recovery forgot that a roll showed a store to be given up

- **Found by:** A model acting as tester, on the real programs.
- **How it showed:** The closed cluster was recovered after the store with that roll was lost. It opened on the other, which served an old value.
- **Cause:** Founding a cluster cleared what rolls had said of removals.
- **Fix:** That is kept, at no cost.
- **Test:** `TestRecoveringAClosedClusterKeepsWhoIsGone`.
