# ZR9: a survey opened on a folder that its own plan showed to be old

- **Found by:** A model acting as tester, on the real programs.
- **How it showed:** A copy still claimed a region that another store had taken. The cluster opened with no consent, and a write was lost.
- **Cause:** An outranked claim was not taken as evidence of a folder's age.
- **Fix:** A giver saves that a region is leaving before anybody takes it. So a closed cluster offers no plan in which an owned claim loses to a later release of the same generation, until the store is on a newer folder or `--accept-old-folders` is given.
- **Cost:** None to true folders.
- **Test:** `TestARestoreNeedsNoOtherStoresRoll`: "to know a copy that owns keys which moved".
