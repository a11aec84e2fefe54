# WR7: a refused copy shut out every true folder

- **Found by:** A model acting as tester, on the real programs.
- **How it showed:** A trial's copy, older than the backup, was started once in a closed cluster. All stores were fenced, and then refused.
- **Cause:** The fix of [ZR8](ZR8.md) took its marks as evidence, though it would have been refused had it come first.
- **Fix:** A closed cluster keeps each store's mark from the backup apart from those that it learns. A folder that lacks that mark is no evidence. The model has not been changed with it.
- **Cost:** Two numbers for each store in a closed cluster's snapshot.
- **Test:** `TestACopyThatTheBackupRulesOutLocksNoFolderOut`.
