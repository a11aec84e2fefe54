# RS8: a restart under ten times the load takes 24 s or more

**Open:** the aim is 15 s. It was listed as having grown, from 24 s in one run of v0.7.0 to 27 and 29. That does not show in more runs.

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
