# RS8: a restart under ten times the load takes over 15 s

**The stall at a restart is [fixed](#the-stall-and-what-a-return-is-made-of), and was no regression. The length is still open:** the aim is 15 s. It was listed as having grown, from 24 s in one run of v0.7.0 to 27 and 29. That does not show in more runs.

**Most of it is the snapshot's age.** By the formula of [restarting.md](../consensus/restarting.md), a kill just before a snapshot ends costs about 15 s more than one just after. Three runs could not show a change of 3.

On 32 virtual cores, `bench/tenfold/restart.json` ran once for each build, on seed 8801, with a follower killed at 20, 56 and 92 s. Both were void, and the new build's had 188 core-seconds stolen. `BenchmarkRestart` took turns on 8 cores, with one snapshot of 20 million regions.

| Seconds | v0.7.0 | Now |
|---|---|---|
| From a restart to the first lookup and size | 37.6, 37.0, 24.3 | **42.1**, 24.9, 24.3 |
| Loading the snapshot | 3.9, 4.0, 3.6 | 3.4, 2.5, 2.9 |
| Building the size index | 1.2, 1.1, 1.2 | 1.6, 1.1, 1.1 |

During the first restart heartbeats waited for up to 7.7 s with v0.7.0, and 10.6 s now. That was not traced. It is probably [KC17](KC17.md), whose later fix this build lacked.

**What changed.** Loading had two goroutines, of 160 and 200 ns a region. It now has four: keys, states, the order and the records, of 50 to 100 ns each. It was not timed at full size against the commit before it. Each second saved there is worth 1.7 of a restart.
I expected 2.2 s. Filing the IDs, and first touches of 2.6 GB, are most of the rest.

**Not taken.** [earlier-snapshots.patch](../../experiments/tenfold/earlier-snapshots.patch) should save 2 s on average, for a third more snapshots, each of which adds 2 ms to heartbeats. It is still unrun.

**What stands in the way.** Replaying is one goroutine at 5 million reports a second, against 2 million that arrive.

## After a replaying replica stopped leading

`bench/tenfold/restart.json` ran for 75 s on seed 9201, three times for each build in turn, on 32 quiet virtual cores. The second build was e56ee70c, which has [JL4](JL4.md)'s fix.

| | v0.8.0 | e56ee70c |
|---|---|---|
| From the restart to the first answers, s | 16.0, 12.3, 16.0 | **20.9, 18.1, 24.5** |
| Heartbeats' worst window, ms | 26, 21, 12 | **123**, 11, **225** |
| The longest that a heartbeat waited, ms | 88, 80, 29 | 244, 40, 410 |
| Longest pause in acknowledgements at the restart, ms | 23, 34, 7 | 82, 9, 97 |

No heartbeat waited for seconds, in either build, but the new one looks worse. So 042c5d6b, which lacks the fixes at the limits, and 21ced77c then took turns for 65 s, with their logs kept. The host withheld 210 to 630 core-seconds from each run of the first two pairs, and 4 from the last.

| | 042c5d6b | 21ced77c |
|---|---|---|
| From the restart to the first answers, s | 50, 22.8, 13.2 | 39, 32, 14.5 |
| Heartbeats' worst window, ms | 5,636, 39, 11.5 | 255, 311, 9.1 |
| Longest pause at the restart, ms | 142, 11, 6 | 133, 184, 7 |

My guess, an election at the fence, was wrong: the leader kept its place within 6 ms each time. Both bad windows of 21ced77c had a sync of 133 or 255 ms in the second of the restart, on the disk that all replicas share.
In all three runs with a long pause, the follower had last finished a snapshot over 18 s before, and in the others under 9 s. So it was probably writing one when it was killed, and the start deals with that file. That was not tried by itself.
The same age explains the longer returns. **Neither a slowdown nor its absence is shown:** the one quiet pair is level.

## The stall, and what a return is made of

[`bench/tenfold/returns`](../../bench/tenfold/returns) prints each return beside the age of its snapshot. v0.8.0 and 69deb3fe took turns on 32 virtual cores, for two runs of two kills each. All were void. The host withheld 251 core-seconds from the last run, and 2 to 7 from the others.

| Build | Seed | The snapshot's age, s | First answers after, s | Slowest sync at the restart, ms | That window's p99 |
|---|---|---|---|---|---|
| v0.8.0 | 7301 | 49.5 | 28.0 | **74** | **139** |
| | | 13.9 | 17.1 | 10 | 19 |
| | 7302 | 29.3 | 17.9 | **167** | **218** |
| | | 15.7 | 14.1 | 13 | 9 |
| 69deb3fe | 7301 | 21.2 | 16.8 | 12 | 9 |
| | | 15.5 | 15.3 | 5 | 7 |
| | 7302, starved | 24.4 | **27.8** | 12 | 20 |
| | | Not known | **Not within the run's last 24** | 16 | 32 |

**v0.8.0 stalls just so,** whenever its snapshot is old enough for the next to be under way. So the earlier runs differed by chance, in when the kill fell.

**Cause.** A start removed the unfinished snapshot at once. That frees up to 1 GB, which [stalls every log on the disk](../consensus/log-storage.md#snapshots-beside-the-log), and the next snapshot then had to allocate it again.
**Fix.** The start retires it, as a running replica does an old snapshot: it becomes the spare file. `TestAStartKeepsTheSpaceOfAnObsoleteSnapshotForTheNext` failed before.
The runs above do not record whether the new build was killed in mid-snapshot, so they show only that it did not stall. The cost is that such a replica's folder no longer shrinks at a start.

A lone replica on 8 cores, started on a follower's folder from that load, gave the parts. The last column is fitted to the runs above.

| Part, s | Alone | Under the load |
|---|---|---|
| Checking the snapshot and the log | 0.4 | About 0.6 |
| Loading the snapshot | 2.7 | About 9, with the log that arrives meanwhile |
| Replaying, for each second of the snapshot's age | 0.18 | 0.3 |
| Building the size index | 1.3 | 2 to 3 |

| Change | Gain by itself |
|---|---|
| A snapshot is checked on another core while it is encoded | One takes 5.9 to 8.3 s in the quiet run, against mostly 8 to 11. That makes it about 2 s younger, and a return 0.6 s shorter. It needs four cores |
| IDs are filed by a fifth step of the loading, and not afterwards | Alone, in turns: 2.5, 2.7 and 2.9 s against 2.7, 3.2 and 2.9. I had expected 0.8 s less |
| The index's build has a loop of its own | 5 million regions, on four shared cores, in turns: 0.26, 0.25 and 0.24 s against 0.31, 0.37 and 0.34. It came after the runs above |

**Wrong guess: that the snapshot's age is most of it.** At ages of 14 to 21 s it is a third. The rest is fixed work that takes twice as long as alone, on cores that the simulator shares.
So earlier snapshots would save about 2 s, for a third more of them, and were not taken. **What stands in the way** is loading: five steps of 55 to 115 ns a region each, with flat profiles, and the first touch of 2.7 GB.
