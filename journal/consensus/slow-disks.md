# Elections on slow disks

**Problem.** A bare majority whose syncs took up to 0.6 s once answered nothing for 10 s ([CI3](../bugs/CI3.md)). One leader's death had been timed on such disks, and cost 2 to 6 s, so elections had been cleared.

The seeded simulation gave all three replicas slow disks, with 40 seeds for each fault, and noted the longest time in 25 s without an answered read. Its tail had three causes.

| Cause | Change |
|---|---|
| A replica does not campaign while it writes, but its timer ran on. So followers whose turns were 30 ms apart campaigned together when their writes ended, and a candidate began again the moment that its own vote was synced | The timer stands still during a write |
| The voters' syncs may end after the candidate's | The wait before another campaign grows by half of the last write, up to 0.25 s |
| A leader handed over to any follower that had been ahead for half a second. Among slow disks that happens by chance, and each time costs an election | Probes say how long their sender's writes take, and a leader waits eight times that more. It still steps down after 5 s |

Each column adds one change. Cells have the median seed and the worst, in seconds, and the most terms.

| Syncs take | Fault | Before | The timer | And the wait | And the handover |
|---|---|---|---|---|---|
| 0 to 0.6 s | The leader is killed | 1.8, 3.1; 6 | 1.4, 3.1; 3 | 1.2, 2.1; 3 | 1.2, 2.1; 2 |
| 0.5 to 0.7 s | The same | 3.7, 6.0; 6 | 2.1, 3.1; 2 | 2.0, 3.5; 2 | 2.0, 3.5; 2 |
| The same | It freezes | 3.9, 7.4; 7 | 2.2, 3.1; 2 | 2.2, 2.8; 1 | 2.2, 2.8; 1 |
| 0 to 1.2 s | It is killed | 4.4, 8.0; 13 | 3.0, 6.3; 6 | 2.6, 6.8; 5 | 2.5, 6.8; 4 |
| The same | It freezes | 4.5, **10.0**; 10 | 3.2, 7.1; 9 | 2.4, 3.7; 4 | 2.4, 3.7; 2 |
| The same | It restarts | 5.4, **12.8**; 15 | 3.9, 6.0; 6 | 4.0, 5.9; 7 | 3.7, 5.9; 4 |
| The same | None | 0.6, **8.3**; 9 | 0.6, 5.6; 5 | 0.6, 2.7; 3 | 0.5, 1.0; 0 |
| Stalls of up to 0.7 s | None | 0.8, 1.6; 16 | 0.7, 2.7; 16 | 0.7, 2.1; 15 | 0.5, 0.9; 2 |

The probe is [slow-disks.patch](../../experiments/syncs/slow-disks.patch). Disks whose writes take under 10 ms see no change.

**Real processes showed no gain.** The simulator's `slow_disk` held every write and sync for 0.3 s, and the leader was killed, twelve times for each build, side by side. The pause was 1.5 to 5.7 s before and 1.2 to 5.5 after.
The new build's pauses of over 2.1 s all came while other work starved the runs. Six more had 1.5 to 1.8, in one term each. That delay is the same for every write, so it may not draw out the causes above.

## What the first change broke

`TestRecoveryEndsBesideAVerySlowDisk` then failed on one seed. All three had crashed, and only the one whose syncs took 2.5 s could be elected. A fenced replica starts over after 2 s without a leader, and each new fence ends any election.
So the slow one was always writing a new term. Before, it had got through by campaigning between two writes.

A fenced replica now also waits for four times its last round, which is one sync of the slowest disk, and for 22 s at most. That wait decides nothing but when to try again.
With one disk at 0.6, 1.5, 2.5 and 4 s, the worst of 60 seeds of three replicas served after 3.6, 9, 15 and 24 s, against 3.6, 10.5, 17.5 and 28 before all of these changes. Medians, and five replicas, are unchanged.

## New seeds

Seeds 910,000 to 910,399 of every storm gave no wrong answer. Two of `TestSeedsInOneBoot` stall, and one of those did before. In both a machine is blank and another has just restarted, which rightly needs an operator.
The storm would vouch, but first looks for a leader, and finds one that steps down 0.2 s later. The test was left as it is.

**Tests.** `TestSlowDisksElectALeaderInTwoTermsAtMost`, `TestALeaderKeepsItsPlaceAmongDisksThatAreAsSlow`.
