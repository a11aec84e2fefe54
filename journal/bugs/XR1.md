# XR1: an old replicated folder was a second owner

- **Found by:** A model acting as tester, on the real programs.
- **How it showed:** A copy from when its store was a region's only peer served beside the true peers, with `--accept-old-folders` or if they came late.
- **Cause:** No plan ranks replicated copies, and a late roll's marks were ignored.
- **Fix:** The flag no longer covers replicated folders. A late store whose roll shows a running one to be old is refused until that is given up.
- **Cost:** [KC47](KC47.md) stays open for replicated stores.
- **Test:** `TestAnOldReplicatedFolderNeverRunsBesideItsWitness`.
