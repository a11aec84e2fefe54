# XR3: a peer that was left out stopped its regions

- **Found by:** A model acting as tester, on the real programs.
- **How it showed:** It registered in the closed cluster, died, and was not named. Its regions elected nobody.
- **Cause:** [RT3](RT3.md)'s fix waited for every peer that had registered.
- **Fix:** One that was not named is awaited until it reports.
- **Cost:** None.
- **Test:** `TestAPeerThatWasLeftOutIsAwaitedUntilItReports`.
