# RT7: recovering a closed cluster expired kept feeds

- **Found by:** A model that read the code, and another that then showed it on the real programs.
- **How it showed:** A restored cluster was lost before it opened. After the next restore, feeds expired despite `--keep-feeds`.
- **Cause:** The default of a cluster that had yet to be asked was carried over as its answer.
- **Fix:** A closed cluster's word counts for nothing. If it did open later and expired feeds, the stores' [rolls](../ownership/rolls.md) say so.
- **Cost:** None.
- **Test:** `TestAClusterThatNeverOpenedExpiresNoFeed`. `TestChaos` no longer excuses it.
