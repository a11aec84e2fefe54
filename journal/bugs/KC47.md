# KC47: stores on disks from before the backup could not return

- **Found by:** A model that read the code.
- **How it showed:** If every disk came from an older copy, stores with claims had to rejoin under new IDs, and replicated ones could not start at all.
- **Cause:** An old folder was refused, and nothing accepted the risk.
- **Fix:** `quarry survey --accept-old-folders` does. Feeds then expire.
- **Cost:** One flag.
- **Test:** `TestARestoreLearnsFromStoresWithClaims`: "an old folder needs consent".
- **Still open** for replicated stores: see [XR1](XR1.md). No plan ranks replicated copies, so one that was accepted could lead keys that have moved. That needs a survey which ranks them, and was not tried.
  The case is in `test/known/restores`.
