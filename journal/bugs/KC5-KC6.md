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
