# VC1: a survey granted a folder's backup, and deleted the folder's own copy

- **Found by:** A model acting as tester, on the real programs.
- **How it showed:** A store was given up. Its folder and an older copy of it both rejoined. The keys began from the one with the lower new ID, and a confirmed write was gone.
- **Cause:** A write changes nothing by which claims rank, so the two spares tied.
- **Fix:** A spare keeps the mark with which its folder rejoined, and that breaks the tie. A folder of v0.5.0 gives its bound on timestamps.
  Ranking by the mark first was turned down: a copy that has served in a trial restore has the higher mark, and would always win.
- **Cost:** One field in a spare's record, and one in the answer.
- **Later:** A split that was never shown still outranked a copy with later writes, and see [NR1](NR1.md) and [NR5](NR5.md). So the mark is now only shown, and the operator picks: see [restore-refusals.md](../ownership/restore-refusals.md).
- **Test:** `TestTheBestCopyOfLostKeysIsGranted`: "or a folder or its backup".
