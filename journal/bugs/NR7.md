# NR7: a late store of v0.6.0 gets in though the old cluster has removed it

- **Found by:** A model acting as tester, on the real programs.
- **How it showed:** As [NR4](NR4.md), with a store that still runs v0.6.0.
- **Cause:** After the naming, only the store itself asks the old replicas.
- **Fix:** The leader asks, for a store in any language: see [restore-refusals.md](../ownership/restore-refusals.md).
- **Test:** `TestNoCallOpensARestoreWhileTheOldClusterAnswers`: "a replicated folder without a roll".
