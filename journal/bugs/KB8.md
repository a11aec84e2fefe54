# KB8: a mass takeover takes heartbeats past 20 ms

**Found by** a model reading the project's records. **Still open.**

**How it shows.** `bench/run takeover`. The runs below move the stores' pause to the first seconds, and end soon after the takeovers. They are on 32 cores, whose host was often busy.

**Cause.** In a profile at a fifth of the size, the takeovers added 3% of a core to a replica's applying. They doubled the feed servers' cores, which claim and scan the keys, and added a third to the store hosts', which move the regions and serve the scans.
The machine is then full, and in most slow seconds the simulator is nearly as late as the heartbeats: 49, 77, 17, 75 and 157 ms, where those took 52, 89, 75, 85 and 171.
It is not all the simulator's: by the leader's own histogram, 8 to 16% of reports took over 20 ms, the takeovers' own included.

| p99 in ms, over the seconds of the takeovers in three runs | Heartbeats | The simulator's lateness | Lookups |
|---|---|---|---|
| As it ships | 30 to 408 | 9 to 389 | 322 to 3,457 |
| Without subscribers or writes | 12 to 24 | 2 to 4 | 14 to 60 |
| [A host takes over 32 regions between heartbeats, and not 256](../../experiments/bounds/few-takeovers.patch) | 26 to 102 | 5 to 17 | 246 to 2,900 |

**Tried.** That patch makes the simulator less late, but every run is still void and misses, so it is not kept. The feed servers and the stores were not given machines of their own. `stampede` was not run.

**Lookups got worse in v0.5.0.** In alternate runs, all void:

| Build | Heartbeats | Lookups | Delivery |
|---|---|---|---|
| 94ca7c1 | 449, 194, 145 | 142, 289, 56.6 | 569, 252, 188 |
| v0.5.0 | 60.9, 38.1, 44.3 | 1,802, 799, 553 | 5,014, 4,981, 3,752 |

The suspect is that feed servers now look up each region that is taken over ([TH1](TH1.md)). Size queries wait as long, so a follower may be falling behind in applying. Neither was confirmed.

**Also unexplained.** The last second of these runs has a heartbeat p99 of 32 to 467 ms, and of 60 to 144 without feeds. The suspect is the return of the stores, which send 400,000 outdated reports while their hosts walk all their regions under one lock.
