# Slow syncs, and what else makes a slow second

**In a traced run of `tenfold` the disk held up nothing.** Its slow syncs were threads that waited for a core, and its worst second was the simulator's.
The syncs of 36 to 175 ms in [earlier runs](../measuring/where-the-time-goes.md) did not recur there, so their cause is inferred, and not shown.

Runs are on 32 virtual cores (AMD EPYC), and all were void. Waits are in ms, and *stolen* is in core-seconds.

## The suspects

The disk is virtual, with ext4 mounted with `discard`. [`experiments/syncs/trace`](../../experiments/syncs/trace) records each write, sync and request to the device. It ran round a whole `tenfold`: seed 101201, with 15 stolen.

| Suspect | Finding |
|---|---|
| Commits of the file system's journal | These machines' ext4 has none |
| The device, behind three snapshots or the stores' flushes | Of the requests for 47 GiB, at up to 336 MiB a second in the slow moments, none took over 12. One of 24 s is an artefact, since no call waited for it |
| Freeing files | Under this load a replica frees nothing but the end of a snapshot that has shrunk. No slow call came in a second with a discard |
| A thread without a core | Seven syncs took 13 to 26, with no slow request beside them. Five came in the two seconds in which the simulator was late too |

[A probe](../../experiments/syncs/main.go) wrote three logs as `tenfold` does, beside each thing that a replica does to its other files. These are two runs, on a machine that others filled.

| Beside | p99 | Slowest |
|---|---|---|
| Nothing | 3.1, 3.9 | 11, 13 |
| Three snapshots into old files | 3.5, 4.2 | 7, 19 |
| Three that grow | 3.9, 4.3 | 9, 12 |
| Freeing 64 KiB a second | 3.4, 4.0 | 13, 12 |
| Freeing 300 MiB a second | 3.8, 4.0 | 59, 13 |

In the second run, deleting 1.5 GiB at once gave discards of 42 and syncs of 54. A quarter of `tenfold` beside others' builds had syncs of 43 to 63, with no lateness and little stolen.
So syncs of that size come from whoever else frees or writes on the device. A virtual machine's neighbours can do the same unseen, and that is my best guess for the earlier runs.

## What changed

| Change | Why | Gain by itself |
|---|---|---|
| A segment is prepared a thirty-second past its end | The write that filled it grew the file. On a file system with a journal, that sync waits for a commit, and so for a growing snapshot | Not timed: no machine here has a journal. `TestAWriteToAPreparedLogAllocatesNothing` failed before |
| The simulator's coordinator has three processors under a load without events, not eight | See below | Not timed |

## The worst seconds

That run's windows had 10 10 10 9 10 10 9 8 9 8 16 **35**.

| Second | Heartbeats | The stores were late | The leader's slowest stage |
|---|---|---|---|
| 111 | 178 | 170 | 10 |
| 102 | 36 | 7 | Answering 39, and reading 31. A collection fits the time |
| 118 | 34 | 23 | 11 |
| 105 | 29 | 5 | The sync of 26 |

**The misses come late in a run, as the simulator's heaps grow.** In a quarter of `tenfold`, a store host's collections went from 14 ms to 82 in two minutes. The coordinator's took 0.55 core-seconds by then, so about two at full size ([KC23](../bugs/KC23.md)).
On eight processors that takes eight cores for a quarter of a second, where the processes beside the leader already fill 19 of their 24. That fits second 111, but the coordinator's collections were not recorded in that run.
The run that was to show it lost a fifth of its time to its host, and did not end in its limit.

**Wrong guesses.** That the three snapshots filled the disk, and that a host's table was being copied as it grew: a profile by fifths of a second had no such burst.
