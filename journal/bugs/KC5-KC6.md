# KC5-KC6. A false vouch, or a majority of old disks, went undetected

- **Found by** a model acting as tester, with real processes.
- **How it showed.** A replica was put back to a copy and vouched for, or most replicas were put back. Lookups then gave old epochs. Both were known, and had been shown by the simulation and the outside checker.
- **Cause.** A copy is byte for byte a folder that crashed when it was taken. Only connected clients could contradict it.
- **Fix.** The [member file](../consensus/member-file.md) shows a copy from before the last recovery, change of members or clean stop. Such a folder counts as damaged. That is all the evidence that survives: take the same history, but let the power fail at the moment of the copy. Every file and message is the same, the statement is true, and the cluster must go on.
- **Cost.** A deliberate return to copies now takes `quarry recover`. Both bugs remain for a later copy, or without the file.
- **Test.** `TestACopyFromBeforeTheLastStartCannotBeVouchedFor`, `TestAMajorityOfCopiesFromBeforeTheLastStopIsRefused`.

## What no rule can tell apart

| | Must serve | Must not | The same in both |
|---|---|---|---|
| KC5 | 2 and 3 crash, 1 is lost, and the operator vouches truly | 3 crashes, 2's machine is copied, 1 and 2 take writes, 1 is lost, 2 is put back, and the operator vouches | The files of 2 and 3, and the operator's words |
| KC6 | All lose power, and start again | All machines are copied at that moment, take writes, and are put back | Every file and message |

In each, no client that saw the later writes is connected.

## A second reading

Another model tried to break the argument, on paper. It holds for snapshots of volumes or machines, with no such client. It claims too much in calling that all the evidence. Files that were put back by copying have other inodes, though so have those that were rightly moved.
And a waiting client's position is heeded only while a voter is silent, so it does not stop KC6 when all answer. Heeding it there would let one store keep a whole cluster from starting.

## Since v0.8.0

The member file records the commit index each second, so it exposes a copy of a running replica after a crash too. `TestCopiesOfRunningReplicasAreRefusedAfterACrash` and `TestACopyOfARunningReplicaCannotBeVouchedForAfterACrash` show it.

## Still open: a member file that is in place, but lags

A copy passes beside its true member file if it is from the last second before a power cut, or from while that file could not be written. It still takes a false vouch or a majority of old folders, and a reboot, since the memo exposes any copy until then.
`go run ./test/known KC5 KC6` shows it for a file that could not be written.

**No fix is possible unless each acknowledgement waits for a second disk, after the log's sync.** Take any write W, and two histories that both end in a power cut.

- In the first, the power fails while W is being saved, and the folder never gets it. Every disk is sound, so the replicas must go on.
- In the second, W is saved and acknowledged, and the folder is then put back to just before W. They must not.

The folders are the same, memory is gone, and the other replicas can be made the same too. So only what is durable outside the folder can differ. It must have changed before W was acknowledged.
And it must not change before W is durable in the folder, or the first history could show the same change, and a plain power cut would mark sound disks as old. So the two syncs cannot overlap, and a replica whose member file hangs or fails can acknowledge nothing.

**That fix was built,** as [experiments/syncs/second-sync.patch](../../experiments/syncs/second-sync.patch), and both cases pass with it. `BenchmarkCommit/depth=8` ran in turns, on five cores and one disk of a busy machine:

| | p50, ms | p99, ms |
|---|---|---|
| Today | 0.91, 1.24, 0.91, 0.84 | 5.9, 10.3, 6.2, 8.3 |
| With the second sync | 1.58, 1.88, 1.52, 1.43 | 11.0, 11.3, 8.8, 84.6 |

It does not ship, since I judged what it brings to be worse than what it ends:

- Every heartbeat waits for two syncs, and P4 is [already missed](KF24.md) in long runs with one.
- A replica stops when either of two disks fails or hangs, which brings back [YA3](YA3.md) and [XC6](XC6.md). The manual puts the file on another disk, usually the system's, and those fill up together.
- Those are ordinary faults. What it ends takes a false statement or most disks put back, which the promises exclude, and a snapshot that includes the file would still pass.

Stopping a replica only once its file has lagged for some seconds would bound the loss, but not end it, and has the second of those costs.

**What was narrowed.** `recover` [no longer calls](../consensus/recovering-a-folder.md) a crashed folder the newest. The file and the memo note a run [from its fence](NR14.md).

**A second reader broke part of that argument,** on paper. The syncs can overlap if the second disk holds the latest entries themselves, and not only a position: in both histories the replica then takes W from there. That would cost the slower sync and not the sum, and keeps the cost of a second disk that fails.
It also proposed that a replica whose member file cannot be written note that in its folder, so that a vouch for a copy from that time can be refused. Neither has been tried.

A third model worked the note through, and did not build it. A copy from between the file's last write and its first failure has no note, and still passes after any length of failure. The known cases take their copies just then. So it narrows the time in which a copy must be made, and ends neither bug.
Its price is that an ordinary fault, full system disks and then a power cut, would have sound replicas wait for an operator. The argument above stands.
