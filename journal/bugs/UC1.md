# UC1: a replica exited if an old snapshot was deleted while it retired that file

**Found by** a model that read changed tests, and ran `TestAMissingSnapshotIsWrittenAgain` 60 times on two cores. It failed five times. Another model then showed it on separate processes.

**Cause.** `blockfile.Retire` allowed for a missing file only when it first opened it. One that went before the rename ended the replica.
The test brought that about by a mistake of its own. Two snapshots at one index differ by a random suffix, so the last name could be the old file. It then deleted that, and tested nothing.

**Fix.** A missing file is no error at any step. The test deletes every snapshot, as the model that found it proposed.

**Test.** `TestAFileThatGoesWhileItIsRetiredIsNoError`.

**Fixed later (UD5).** A replica exited if the `.partial` file that it was writing was deleted. It now starts that snapshot again, its own or the leader's. A folder that is gone still stops it, since then the file cannot be created.
