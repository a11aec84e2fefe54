# PN7: the hourly backup failed after a restore on Kubernetes

**Found by** a model acting as a tester, on the programs of 528707f1.

**How it showed.** The job's command exited 1, since its file was another cluster's backup.

**Cause.** A restored cluster has a new ID, and the steps left the old file in place.

**Fix.** The steps rename the file, and restore from the new name, so that step cannot be left out.

**Cost.** One more step, in a pod that has `mv`.

**Test.** `TestTheHourlyBackupGoesOnAfterTheManualsRestore` takes its commands from the manifest and the manual. The tester's case has a copy of the old steps, so it still fails.

**Rejected.** `--overwrite` in the job, or moving the file aside unasked. A cluster that was founded empty by mistake would then take the place of the only backup within the hour.
