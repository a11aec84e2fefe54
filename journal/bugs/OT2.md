# OT2. One backup stopped a cluster whose disks were nearly full

- **Found by** a model acting as tester, with real processes.
- **How it showed.** The replica that was asked had no room for a snapshot, and exited. The client tried the next, which exited too.
- **Cause.** A backup forces a snapshot, and any failure to write one was fatal, though the log was sound.
- **Fix.** If only a backup wanted the snapshot, a lack of room refuses that backup, and says why.
- **Cost.** The disk is full for a moment before the unfinished file is removed, and a log that must grow just then still stops its replica.
- **Test.** `TestABackupThatFindsNoRoomStopsNoReplica`.
