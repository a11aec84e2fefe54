# KB8: a mass takeover takes heartbeats past 20 ms

**Found by** a model reading the project's records. **Still open.** [Later work](../simulator/simulator-stalls.md#takeovers) cured the stores' return, and has newer figures.

**How it shows.** `bench/run takeover`. The runs below move the stores' pause to the first seconds, and end soon after the takeovers. They are on 32 cores, whose host was often busy.

**Cause.** In a profile at a fifth of the size, the takeovers added 3% of a core to a replica's applying. They doubled the feed servers' cores, which claim and scan the keys, and added a third to the store hosts', which move the regions and serve the scans.
The machine is then full, and in most slow seconds the simulator is nearly as late as the heartbeats: 49, 77, 17, 75 and 157 ms, where those took 52, 89, 75, 85 and 171.
It is not all the simulator's: by the leader's own histogram, 8 to 16% of reports took over 20 ms, the takeovers' own included.

| p99 in ms, over the seconds of the takeovers in three runs | Heartbeats | The simulator's lateness | Lookups |
|---|---|---|---|
| As it ships | 30 to 408 | 9 to 389 | 322 to 3,457 |
| Without subscribers or writes | 12 to 24 | 2 to 4 | 14 to 60 |
| [A host takes over 32 regions between heartbeats, and not 256](../../experiments/bounds/few-takeovers.patch) | 26 to 102 | 5 to 17 | 246 to 2,900 |

**Tried.** That patch makes the simulator less late, but every run is still void and misses, so it is not kept. The feed servers and the stores were not given machines of their own.

**Also unexplained.** The last second of these runs has a heartbeat p99 of 32 to 467 ms, and of 60 to 144 without feeds. The suspect is the return of the stores, which send 400,000 outdated reports while their hosts walk all their regions under one lock.

**Case.** None. The wait is for cores on a full machine, which only a clock shows.

## Followers fell behind in applying

**Found by** timing `takeover`: lookups had a p99 of 553 to 1,802 ms, against 57 to 289 at 94ca7c1.

**Cause.** With counters in the build, a read's whole wait was for its follower to apply the log. In the takeovers that was 200 to 500 entries behind, against 20 to 40 at 94ca7c1. Two things added up.

- Applying offered the tree to readers after each 0.1 ms, and then waited for them to leave. With watches reading every changed region, that wait was over half of its time.
- The simulator's heirs are not peers of the regions that they take, so the map now notes each as displaced. That took several allocations and a walk of up to 256 others, and about doubled the cost of such a report.

| Single runs of 10 s on 32 cores, all void | Lookup p99, ms |
|---|---|
| Neither changed | 3,539 |
| Nothing is noted as displaced, as an experiment | 258, 167 |
| Applying's turn grows with its wait | 168, 166 |
| Both | 80 |

**Fix.** Applying's turn is 0.1 ms and three times its last wait, within an entry. A displaced region is noted with less work and the same result. The table below is of alternate runs of 45 s, all void, with the change in the next section too.

| Build | Heartbeats | Lookups | Delivery | Resolved lag |
|---|---|---|---|---|
| 94ca7c1 | 672, 45.6, 50.9 | 182, 42.2, 50.2 | 430, 201, 164 | 6,291, 6,160, 6,226 |
| 5c77508 | 56.3, 29.8, 32.3 | 123, 74.2, 63.5 | 1,221, 737, 717 | 12,190, 11,928, 11,534 |

The lag is [the price of a rule](TH1.md), and not work.

**Test.** `TestApplyingGoesOnForLongerThanAReaderKeptItWaiting`, `TestDisplacedRegionsWithLongKeysAreJoinedAtTheSamePointAfterARestart`.

**Wrong guess.** That the feed servers' lookup of each region was the cause. In a build that left those out, lookups took 762 to 1,868 ms, against 815 to 1,614 with them.

## `stampede`

**How it shows.** `bench/run "bench/wide/stampede.json --duration 27"`. The leader freezes in the takeover, so one follower has all reads, and every commit needs its log.

**Profile.** Of that follower's processor time in 27 s, lookups took 19 to 21 s, writes to sockets 15 to 21, watches 7 to 10 and applying 6 to 7. Within those, 10 to 12 s were spinning for the tree.
That had no bound: a small lookup's wait is not charged to the budget, and there are as many workers as cores.

**Change.** One reader spins, and the others sleep. `TestAReaderSleepsWhileAnotherSpins` shows it. These are alternate runs on 32 cores, all void. The host was busier in the first two runs of the first row, so only the spinning is a sure gain.

| Build | Spinning, s | Heartbeats | The simulator's lateness | Lookups | Resolved lag |
|---|---|---|---|---|---|
| 907b8f8 | 9.9, 11.4, 12.1 | 881, 557, 29.8 | 13.6, 10.1, 4.7 | 1,466, 2,114, 371 | 15,270, 15,794, 12,714 |
| 5c77508 | 3.2, 2.7, 2.5 | 45.3, 38.1, 41.7 | 7.6, 5.3, 6.0 | 844, 700, 151 | 14,942, 12,517, 12,190 |

**Still missed:** heartbeats' 20 ms, the lag's 8 s, and `drain_s`, with 13 to 15 s against 10. That was missed in two runs of three before the change, and its cause was not looked for.
The largest cost left is writing answers to sockets. The load and the store hosts take 13 of the machine's cores.

## At v0.8.0

One void run each on 32 cores, before that release's last changes to feeds. Waits are in ms.

| | Windows' p99 | In the leader, p99 | The stores' lateness, p99 | Lookups | Stolen, core-seconds |
|---|---|---|---|---|---|
| `takeover`, 40 s | 4, 19, 4, 8 | 5.0 | 4.4 | 23 | 2 |
| `hot-writes`, 20 s | 28, 88 | 6.6 | 47 | 154 | 1 |

**`hot-writes` measures the simulator.** In its worst seconds heartbeats had 360, 125 and 80, and the stores were 350, 114 and 75 late, while no stage of the leader took over 12.
Routers and subscribers took 10.7 cores, and 35 of their threads were waiting for one. It had 24 in an earlier run. Shorter rounds of delivery may be why it has risen, but that was not tried.

That guess was wrong: it ran on [too many load workers](../simulator/cheaper-checks.md). It now has 5 ms, while [takeovers have 24 to 27](../measuring/speed-v9.md).
