# YC11: after a restore, every node of v0.5.0 was refused as old

- **Found by:** A model acting as tester, on the real programs.
- **How it showed:** Nodes of v0.5.0 registered in a closed cluster after an outage. Once it had opened, none could be upgraded, nor would the earlier program run.
- **Cause:** A second fix of [KC8](KC8.md) went by when the store was last heard. A registration moves that too, and saves no bound.
- **Fix:** That fix is undone. Only a saved report of a region counts.
- **Cost:** KC8 stays as wide as it was.
- **Test:** `TestStorenodeConvertsAFolderWhoseProgramHasOnlyRegisteredSince`.
