# Where the time goes

The main job is `rated-ticked`, and `tenfold` is its hard case. Each figure is from one whole run of 120 s, on one virtual machine with 32 AMD EPYC cores that ran nothing else.
`quarry sim run WORKLOAD` prints them all. Waits are in ms, as the typical one / the least of the slowest 1%.

## At 0b0801f9

| | `rated-ticked`, seed 8601 | Its limit | `tenfold`, seed 8602 | Its limit |
|---|---|---|---|---|
| Verdict | Valid, passed | | Void: stores 4.9 late. Sizes missed, with 30 | |
| Stolen, core-seconds | 5 | | 23 | |
| **A heartbeat** | **1.7 / 4.6** | 1.4 / 2.4 | **4.1 / 11.3** | About 2 / 3.5 |
| Its worst window's p99 | 5.2 | | 13.8 | |
| The replicas' cores | 5.1 | 1.9 | 10.4 | 4.2 |
| Loading the map, s | 6.5 | 0.7 | 63 | 7 |

**How the limits were counted.** A bare probe that only batches frames and syncs them on two of three disks ran on the same machine, at the rated load: 1.38 / 2.39, 1.43 / 2.54 and 1.40 / 2.43. It was not run at ten times that.
There I added what an entry of 2,000 reports needs on one thread: 0.27 ms to apply at the benchmark's 135 ns, half of 0.45 to write its 62 answers, and the longer syncs below.
For cores, a message and its answer cost this kernel 9.4 µs. `tenfold` sends 62,000 a second to the leader, and `rated-ticked` about 10,000. Each of three replicas needs 335 ns to apply and index a report, and 0.25 cores for Raft.
The 50,000 lookups take 0.5 cores, and the scan 0.3. The map's limit is those 335 ns a region on one thread, which is too low, since a new region also brings its keys.

| A heartbeat's phase | `rated-ticked` | Busy | `tenfold` | Busy |
|---|---|---|---|---|
| The store is late (the simulator) | 0.08 / 1.2 | | 0.48 / 4.9 | |
| The network's round trip | 0.02 / 0.07 | | 0.02 / 0.07 | |
| A sweep of the leader's sockets | 0.01 / 0.18 | 9%, twice | 0.18 / 0.74 | 32%, twice |
| An entry's first report waits to be proposed | 0.59 / 1.3 | 0% | 0.72 / 1.6 | 1% |
| The leader's write and sync | 0.43 / 1.1 | 56% | 0.49 / 1.9 | 64% |
| A follower's | 0.43 / 1.6 | | 0.56 / 2.5 | |
| Until a majority has the entry, with those syncs | 0.64 / 2.0 | | 0.95 / 3.0 | |
| Applying | 0.13 / 0.45 | 10% | 0.47 / 1.8 | 45% |
| Writing an entry's answers | 0.17 / 0.68 | 24% | 0.61 / 1.7 | 72% |
| Inside the leader, from read to applied | 1.3 / 3.3 | | 2.1 / 5.3 | |

The first and last rows count reports, and the others sweeps or entries, so they do not add up. A store's wait to read its answer is in none.

| Among the eight store hosts | `rated-ticked`: half; 90%; the last | `tenfold` |
|---|---|---|
| Opening their stores, s | 1.28; 1.34; 1.34 | 3.0; 3.2; 3.2 |
| Loading the map, s | 6.41; 6.48; 6.48 | 62.1; 62.1; 62.1 |
| The two feed servers attach, s | 3.1; 4.3; 4.3 | |
| Heartbeats' p99, ms | 4.61; 4.67; 4.67 | 11.3; 11.5; 11.5 |

| The machine's time | Computing | Kernel and interrupts, mostly sending | Waiting for the disk | Stolen | Idle |
|---|---|---|---|---|---|
| `rated-ticked` | 23% | 26% | 2% | 0% | 49% |
| `tenfold` | 49% | 24% | 3% | 1% | 23% |
| `tenfold`, loading the map | 27% | 13% | 2% | 0% | 59% |

| Cores: used; of those, in the kernel; threads waiting for one | `rated-ticked` | `tenfold` |
|---|---|---|
| The busiest replica | 1.9; 0.9; 0.8 | 4.3; 1.7; 0.6 |
| Each other one, on average | 1.6; 0.9; 0.9 | 3.1; 0.8; 1.4 |
| Store hosts | 4.0; 2.1; 2.9 | 9.4; 3.2; 5.8 |
| Routers and subscribers | 3.6; 1.7; 1.0 | 1.9; 0.9; 1.1 |
| Feed servers | 2.7; 1.3; 2.4 | |
| The coordinator | 0.3; 0.1; 0.2 | 1.4; 0.2; 0.9 |

**Why the last ones were last.** No host was: each had the same work to 1%, and they finished together, since all wait for one leader. The tail lies in time instead.
Of `tenfold`'s six seconds over 20 ms, the stores were 14 to 95 ms late in five, and in one a sweep of the leader took 16. `rated-ticked` had one, in which an entry waited 24 to be proposed. Its slowest sync took as long.
While the map loads, 18 cores are idle and the hosts wait for the leader, which takes 3.1 µs a region.

**What follows.** `rated-ticked` is within twice its limit in time, though not in cores. `tenfold` is three times over at p99, and the simulator is its largest part.
Threads wait for a core while a quarter of the cores are idle, so both less work and better placing help. In the product, writing answers is the fullest stage, and the followers' waits for a core are the likely tail of lookups and sizes.

## At e5aea5c0

This has most of the later work on applying and serving. It is one run of `tenfold` for only 40 s, with seed 8611, on another virtual machine of the same kind. It was void, with 6 core-seconds stolen. `rated-ticked` was not run again.

| | At 0b0801f9 | At e5aea5c0 | Busy, then and now |
|---|---|---|---|
| **A heartbeat** | 4.1 / 11.3 | **4.6 / 643** | |
| Its windows' p99 | 8 to 14 | 7, 53, 41, 799 | |
| The store is late | 0.48 / 4.9 | 0.45 / 8.0 | |
| A sweep of the leader's sockets | 0.18 / 0.74 | 0.16 / 0.7 | 32%, 31% |
| The wait to be proposed | 0.72 / 1.6 | 1.6 / 30 | |
| The leader's write and sync | 0.49 / 1.9 | 0.56 / 1.9 | 64%, 38% |
| Until a majority has the entry | 0.95 / 3.0 | 1.0 / 15 | |
| Applying | 0.47 / 1.8 | 0.61 / 3.1 | 45%, 34% |
| Writing an entry's answers | 0.61 / 1.7 | 0.61 / 2.1 | 72%, 34% |
| Inside the leader | 2.1 / 5.3 | 2.6 / 195 | |
| Cores of the replicas; store hosts | 10.4; 9.4 | 8.9; 9.2 | |

**Every stage is now under half full, and the replicas are at 2.1 times their limit in cores.** The typical heartbeat waits half a millisecond longer, for its entry to be proposed.
**This run's tail was the disk's.** Syncs took up to 175 ms, a commit 317, and an entry waited 535 to be proposed. The replicas and the store hosts share that disk, and what held it was not traced.
The simulator is [still too late](../simulator/simulator-cores.md) for a valid run.

## Whole runs of `tenfold` at 0a655525, in turn with v0.7.0

Each build ran its own simulator, and all six runs were void. Stolen time is in core-seconds, and includes setting up.

| Seed | Build | Each window's p99 | Typical | Lookups; sizes | Replicas' cores | Stolen |
|---|---|---|---|---|---|---|
| 93101 | v0.7.0 | Collapsed | 8,454 | 2,408; 3,637 | 7.9 | 1,142 |
| | New | 224 463 444 10 80 **2,023** 214 144 222 189 100 237 | 23 | 852; 1,794 | 9.4 | 942 |
| 93102 | v0.7.0 | 35 35 34 39 39 **57** 41 44 47 45 31 40 | 5.8 | 27; 40 | 10.2 | 482 |
| | New | 15 24 9 11 8 11 **39** 8 8 9 12 10 | 4.6 | 24; 46 | 9.2 | 19 |
| 93103 | v0.7.0 | 33 40 46 42 60 **85** 47 49 44 55 45 40 | 7.4 | 38; 89 | 10.6 | 24 |
| | New | 7 9 10 9 11 9 14 11 9 **58** 9 12 | 4.8 | 33; 70 | 9.5 | 10 |

Only the last pair was quiet on both sides. There 11 of 12 windows held 20 ms, against none. **The worst window still misses in every run.**
In the two quiet runs of the new build, the worst seconds had syncs of 36 to 40 ms, on the disk that replicas and store hosts share. That is what stands in the way, and it is not traced.

## Whole runs of `tenfold` at 516ae91b, the code of v0.8.0

    GODEBUG=gctrace=1 bench/stages/run 94101 tenfold   # three times in each checkout, in turn with e305841f

**All six runs missed the limits for heartbeats, lookups and sizes, and all were void,** since the simulator's stores were late. None was repeated. None missed a check for lost reports or wrong answers, or had an election.
The host was quiet for the first three runs and busy for the rest, so only the first pair compares the builds. Stolen time is in core-seconds, as the host counted it with setting up, and in brackets as the simulator did during the load.

| Seed | Build | Each window's p99 | Typical; whole p99 | Lookups; sizes | Replicas' cores | Peak MiB | Stolen |
|---|---|---|---|---|---|---|---|
| 94101 | v0.7.0 | 39 35 40 37 43 49 44 53 36 35 **168** 57 | 5.6; 52 | 37; 69 | 10.5 | 3,980 | 21 |
| | v0.8.0 | 8 7 8 7 7 8 18 12 16 **26** 22 24 | 4.6; 15 | 30; 65 | 9.0 | 4,375 | 28 (27) |
| 94102 | v0.7.0 | 29 29 31 34 44 60 **94** 80 49 43 34 36 | 5.1; 50 | 25; 41 | 10.1 | 3,958 | 9 |
| | v0.8.0 | 3,490 7,700 15,532 17,039 19,792 19,792 19,792 19,530 25,821 **27,525** 20,447 13,394 | 13,631; 24,773 | Unanswered; 5,997 | 6.8 | 4,904 | 1,829 (1,642) |
| 94103 | v0.7.0 | 230 647 614 2,097 6,980 21,889, and then six **unanswered** | 2,474; unanswered | 360; 926 | 8.0 | 4,615 | 1,388 |
| | v0.8.0 | 21 20 30 29 26 37 45 57 32 101 125 **154** | 10; 70 | 167; 461 | 9.2 | 4,440 | 832 (640) |

*Unanswered* means that over 1% of the work got no answer. Those two runs also missed the limit on unanswered work.

| Phase in v0.8.0 | 94101 | Busy | 94102 | Busy | 94103 | Busy |
|---|---|---|---|---|---|---|
| The store is late (the simulator) | 0.44 / 5.0 | | 12,000 / 23,855 | | 1.0 / 50 | |
| A sweep of the leader's sockets | 0.16 / 0.7 | 31%, 30% | 0.08 / 10 | 48%, 46% | 0.25 / 3.3 | 46%, twice |
| The wait to be proposed | 1.6 / 3.2 | 0% | 630 / 2,474 | 4% | 1.7 / 5.2 | 1% |
| The leader's write and sync | 0.56 / 4.3 | 38% | 7.9 / 47 | 68% | 1.5 / 7.7 | 79% |
| A follower's | 0.64 / 4.9 | | 6.5 / 48 | | 1.7 / 8.6 | |
| Until a majority has the entry | 1.0 / 6.1 | | 22 / 75 | | 3.6 / 12 | |
| Applying | 0.64 / 2.6 | 37% | 12 / 66 | 67% | 1.0 / 7.5 | 44% |
| Writing an entry's answers | 0.59 / 2.0 | 34% | 3.4 / 28 | 41% | 0.74 / 4.8 | 41% |
| Inside the leader | 2.8 / 9.1 | | 630 / 1,000 or more | | 6.3 / 20 | |
| A snapshot, the longest | 9,461 | 36% | 38,032 | 77% | 11,165 | 36% |
| The slowest sync of any replica | 15 | | 144 | | 27 | |
| Threads waiting for a core: replicas; store hosts | 2.8; 4.4 | | 8.2; 14.8 | | 5.5; 8.0 | |
| Seconds over 20 ms, of 120 | 12 | | 120 | | 93 | |

**What held each miss.**

- **94101: the simulator's stores.** The four worst seconds, 99, 90, 103 and 111, had 91, 70, 52 and 44, and the stores were 82, 61, 45 and 36 late in them. No stage of the leader then took over 10, and no sync over 11. Nine windows held, against none of v0.7.0's.
- **94102: the host,** which withheld 43% of the machine, and 18 of its 32 cores in the worst seconds. The load did not fit in the rest. The stores fell 26 s behind, and the leader was behind too: entries waited over a second to be proposed.
- **94103: the host again,** with 17%. In the four worst seconds 4.6 to 7.8 cores were stolen, and the stores were 114 to 213 late, of 132 to 234.
- **v0.7.0** had syncs of 36 to 89 in six of its quiet runs' eight worst seconds, and 59 and 53 slow seconds.

**Is it still the [coordinator's collections](../requests/slow-syncs.md#the-worst-seconds)? That is not settled.** They cost as much as before, up to 3.5 core-seconds, but on three processors the last three took 2.0, 4.0 and 4.5 s, where v0.7.0's took about half a second.
In 94101 they began near seconds 88, 98 and 109, so three of the four worst seconds fell inside one. But they touched 13 of the last 32 seconds and held only 6 of the 11 slow ones there, which is little more than chance.
The three worst seconds also had 1.2 cores stolen, five times the run's mean. In 94103 none of the three worst fell inside a collection.

## A long run of `rated-ticked` at 516ae91b

    bench/stages/run 94201 rated-ticked --duration 810

This is one run of 13.5 minutes, since the machine allowed a run 15 in all. Twenty minutes were not run, nor was v0.7.0. `crowd` was not timed again, for lack of time: its last runs are in [KB2](../bugs/KB2.md).

**It missed, with 54 in its worst window, and was void:** the stores were 4.2 late and the routers 6.0. Of 81 windows 11 missed, and 96 seconds were over 20. The whole run's heartbeats took 2.0 / 20.4, and the slowest 122.
Lookups missed with 74, and sizes with 65. Delivery held with 199, and lag with 403. No check for lost reports or wrong answers missed, and there was no election.
The host withheld 1,273 core-seconds during the load. The replicas took 5.0 cores, and at most 711 MiB each.

| From second | Each window's p99 |
|---|---|
| 0 | 6 4 5 4 4 9 18 17 33 28 24 54 33 36 30 19 22 22 22 21 15 15 9 5 4 4 4 |
| 270 | 4 4 5 5 4 4 4 4 4 4 5 4 4 6 5 5 4 4 4 6 8 3 4 5 4 5 5 |
| 540 | 11 4 4 5 4 4 4 3 4 4 4 4 4 4 5 3 4 4 4 4 4 5 4 5 4 4 4 |

| The five worst, from second | Heartbeats | Lookups | Slowest sync | Stolen, of 320 |
|---|---|---|---|---|
| 110 | 54 | 74 | 43 | 117 |
| 130 | 36 | 54 | 24 | 108 |
| 80 | 33 | 43 | 26 | 98 |
| 120 | 33 | 45 | 43 | 102 |
| 140 | 30 | 46 | 23 | 93 |

| Phase | Wait | Busy |
|---|---|---|
| The store is late (the simulator) | 0.11 / 4.2 | |
| A sweep of the leader's sockets | 0.01 / 0.3 | 12%, 10% |
| The wait to be proposed | 0.66 / 2.4 | 0% |
| The leader's write and sync | 0.46 / 3.7 | 60% |
| A follower's | 0.47 / 3.7 | |
| Until a majority has the entry | 0.70 / 7.5 | |
| Applying | 0.14 / 0.7 | 10% |
| Writing an entry's answers | 0.20 / 1.9 | 28% |
| Inside the leader | 1.4 / 13 | |

**What held it: the host, as far as one run shows.** Every miss lies between seconds 80 and 200, and in the five worst windows about a third of the machine was stolen. The other six's stolen time was not printed.
In the four worst seconds the stores were 27 to 37 late, syncs took 26 to 43, and the leader's log was busy for about 90% of the time.
The last 58 windows, nearly ten minutes, had at most 11. Those from second 440 to 470, where the store hosts' flushes [once gave 23](../bugs/KF24.md), had 4, 4, 6. That is no pass: a quiet long run is still owed.
