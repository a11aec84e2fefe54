# YC2: after a recovery, keys were made anew beside replicas that had joined lately

- **Found by:** A model acting as tester, on the real programs.
- **How it showed:** Two members were replaced, and a cluster was recovered from the third. Its survey asked only the old addresses, and two stores then confirmed writes to one key.
- **Cause:** `recover` took the members from the survivor's snapshot, and not from its log.
- **Fix:** It takes those of both. Rolls name them too ([XR2](XR2.md)).
- **Cost:** `recover` opens the log twice.
- **Test:** `TestAFoldersOriginHasTheMembersThatJoinedSinceItsSnapshot`.
