# VR6: status did not name the way on for an old folder

- **Found by:** A model acting as tester, on the real programs.
- **How it showed:** After a restore, a store was refused for its old folder. Status said only to restart it, or to give up all its keys.
- **Cause:** The replicas keep no record of a refusal, and the advice for a store that has not come left that cause out.
- **Fix:** With claims, the advice names `--accept-old-folders`, and says when it applies.
- **Cost:** None.
- **Test:** `TestAnOldFolderIsOfferedWhereItCanBeAccepted`, in internal/ops/health.
