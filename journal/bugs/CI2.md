# CI2: a replica whose disk hangs could fall silent, and not say why

**Found by** `.ci/run`, in `TestABackupLeavesAReplicaWhoseDiskHangs`, once. 50 further runs that finished all passed.

**How it showed.** A learner's syncs began to hang just after it joined. The backup rightly went to the leader. But the leader lost its connection to the learner 2 s later, and for two minutes no backup from the learner alone was refused with "disk hangs".

**Cause.** At the first tick after a newcomer has begun to serve, its folder records that it has a member file. That write was synced under the node's lock. A disk that hung just then stopped the ticks, which watch the disk, and every status, which takes the lock. It was found by listing the writes made under the lock. CI's run left no stack, so the match is by its symptoms.

**Fix.**

- That write goes through the log's queue, so it is still durable before anything that is logged after it.
- Rarer events still wait for the disk under the lock: founding, joining, a founder's first fence, taking another ID, giving a history up, and the growth of a cluster of one. Nothing may follow them until they are durable, so moving each off the lock would add a state to recovery for each. Instead one goroutine watches from outside the lock. Once no event has ended for 5 s, the status, the health check and backups answer without the lock, and name the disk.

**Left.** Founding a cluster on restored state that takes over 5 s to copy is called stalled meanwhile, where it gave no answer before. A backup whose disk begins to hang in such an event between its read and its snapshot waits for the disk.

**Tests.** `TestRecordingTheMemberFileHoldsUpNoEvent` hangs just that write, and fails if it is made under the lock. `TestAReplicaNamesADiskThatHangsWithinAnEvent` hangs the founding. The two assertions are back in `TestABackupLeavesAReplicaWhoseDiskHangs`, with their limits.
