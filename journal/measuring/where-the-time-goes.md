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
