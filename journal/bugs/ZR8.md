# ZR8: a trial's copy won by coming first

- **Found by:** A model acting as tester, on the real programs.
- **How it showed:** A copy that had served in a trial restore was started first in the real one. The true folders were refused, and the cluster opened on the copies with no consent.
- **Cause:** Only a folder that was let in was evidence.
- **Fix:** If a store has come on one folder, and another that is refused has shown something that the first lacks, that one's mark and its roll's marks count. Both are then refused, and the refusal says to restore again without the copies. The model was changed with it.
- **What is left:** The true folder is still refused there, so the tester's case fails on that. Marks do not say whether a trial confirmed writes, so either folder may hold the only copy of one. Counting every refused folder was turned down: one stray copy would then shut out the true folders of stores that had never been started on two.
- **Cost:** Starting such a copy after the true folder also needs a second restore, or with claims `--accept-old-folders`.
- **Test:** `TestOfTwoFoldersThatHaveServedNeitherWinsByComingFirst`.
