# WR9: IDs repeated though a late store had seen them jump

- **Found by:** A model acting as tester, on the real programs.
- **How it showed:** A store without a folder, newer than the backup, registered just after the opening. The next IDs were ones that the lost cluster had given.
- **Cause:** The fix of [ZR6](ZR6.md) covered only a closed cluster, and stores that the backup knows.
- **Fix:** It also covers an unknown store that has seen an ID which this cluster has not reached.
- **Cost:** None.
- **Test:** `TestANewerStoreShowsAJumpOfIDsAfterTheOpening`.
