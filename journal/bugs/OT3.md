# OT3: `restore --keep-feeds` was forgotten

- **Found by:** A model acting as tester, on the real programs.
- **How it showed:** With claims the cluster stayed closed, and the survey that opened it expired every feed.
- **Cause:** Naming the stores overwrote the word.
- **Fix:** `quarry survey` repeats the last word unless it is given another.
- **Cost:** None.
- **Test:** `TestARestoreLearnsFromStoresWithClaims`: "feeds that restore was told to keep go on".
