# NR1: a folder's backup that was tried out beats the folder

- **Found by:** A model acting as tester, on the real programs.
- **How it showed:** A copy was opened in a trial restore. Later it and the true folder both rejoined, and a survey granted the copy.
- **Cause:** The trial's plan raised the copy's generation, which ranks first.
- **Fix:** A survey no longer chooses between two stores' copies. It describes them, and the operator picks: see [restore-refusals.md](../ownership/restore-refusals.md). Ranking a copy as of when it left this cluster was turned down. A folder that confirmed writes in a real restore has the same record, and would lose them instead, as in [ZR8](ZR8.md).
- **Test:** `TestTheBestCopyOfLostKeysIsGranted`: "even one that has been tried out".
