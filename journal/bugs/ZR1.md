# ZR1: two restores gave a folder and its copy the same registration

- **Found by:** A model acting as tester, on the real programs.
- **How it showed:** After a restore on a fast clock, a trial's copy passed for newer than a backup of a cluster that it was never in. A write was lost.
- **Cause:** A folder that was ahead of the log got its own registration plus one, in every restore.
- **Fix:** The log's position is added, which differs between restores.
- **Cost:** Such a store's registrations stay ahead of the log for good.
- **Test:** `TestTwoRestoresNeverGiveAFolderTheSameRegistration`.
