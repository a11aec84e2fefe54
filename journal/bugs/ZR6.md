# ZR6: IDs repeated after a jump that only a store without a folder saw

- **Found by:** A model acting as tester, on the real programs.
- **How it showed:** The next ID was one that the lost cluster had handed out.
- **Cause:** The fix of YC10 ran only for folders.
- **Fix:** It runs for every store that returns.
- **Cost:** Some IDs go unused.
- **Test:** `TestAStoreWithoutAFolderShowsAJumpOfIDs`.
