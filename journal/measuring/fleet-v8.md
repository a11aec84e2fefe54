# Ten times the load, with a machine for each server

## The questions

These were written before the machines were borrowed. Each was left by runs on 32 cores.

| Question | Why one machine cannot answer it |
|---|---|
| Where does a heartbeat's time go in `tenfold`, and at twice its rate, when the simulator has room? How far is that from the floor? | Every whole run on 32 cores is void, and at 4 million a second the simulator falls behind first |
| Does `tenfold` with feeds keep its limits on eight feed servers? If not, which process gives way first? | It starts on 32 cores, but the replicas, the simulator and the feed servers then need more than there are |
| Does `ingest`? | One machine offers about half of its writes |
| What do TLS, a lost zone and a cut of power to all replicas cost at peak? | A killed process leaves its unsynced writes in the kernel's cache, and the takeovers on one machine are void |

The smallest fleet that gives each server a machine has 38: three replicas, eight feed servers and a coordinator of 8 cores; 12 store hosts, 8 load workers and 6 gateways of 4.

## The first visit

The build was 0b0801f9. The machines were shared virtual ones, joined by user-space tunnels that use their cores, with round trips of 2 ms or more. They were held for 15 minutes, or 50 core-hours.
Hosts withheld up to 54% of a machine's time. **Every run was void, and each row is one run.** None lost a report, gave a wrong answer or skipped a change.

    quarry sim run WORKLOAD --fleet ... --store-hosts 12 --gateways 6 --feed-servers 8 --load-workers 8

The floor is a probe that only forwards the same traffic through six relays, syncs it on two of three disks and acknowledges it. It has 600 senders, not 6,000. It was taken before and after the runs, and the ratio is to the mean of the two.
Waits are in ms: the median, the p99 of the run, and the worst window's p99.

| Run | Seed | Heartbeats | p99 over the floor's | Lookups | Delivery; lag |
|---|---|---|---|---|---|
| The floor, 200,000 a second | | 13.9, 43; then 13.9, 34 | | 13.5, 47; then 12.0, 27 | |
| The floor, 2 million | | 14.8, 51; then 12.4, 34 | | 10.7, 51; then 10.4, 24 | |
| `tenfold`, 120 s | 90301 | 13.5, 56, 103 | 1.3 | 17, 64, 111 | |
| `tenfold` with feeds, 40 s | 90302 | 15.7, 49, 59 | 1.2 | 19, 55, 69 | 196; 860 |
| `ingest`, 30 s, at 970,000 writes a second | 90303 | 11.3, 39, 47 | 1.0 | 15, 39, 44 | Narrow: 532; 938. To every key: **10,289; 10,682** |
| `zone` under TLS, 55 s | 90304 | 20, 75, 108 | 2.0 | 18, 85, 112 | 4,391; **31,195** |
| 4 million a second, 30 s | 90305 | **219, 4,522, 5,603** | | 30, 247, 334 | |

### Where the time went in `tenfold`

| Phase of a heartbeat | Typical, ms | Slowest 1% |
|---|---|---|
| From due to sent, in the store | 0.4 | 9.6 |
| One round trip to the leader | 1.6 | 14 |
| Reading | 0.09 | 0.4 |
| Waiting to be proposed | 0.4 | 2.7 |
| Until a majority has it, with a sync of 0.5 (2.3) | 2.5 | 6.5 |
| Applying | 0.5 | 2.1 |
| Answering | 0.06 | 0.7 |
| **In the leader, in all** | 4.0 | 11.9 |
| **From due to answered** | 13.5 | 56 |
| The floor | 13.6 | 42 |

| Phase | Half had finished | 90% | The last |
|---|---|---|---|
| Opening the stores, of 12 hosts | 2.8 s | 3.6 | 3.7 |
| Loading 20 million regions | 47.9 s | 48.8 | 49.3 |
| Attaching them, of 8 feed servers (the run with feeds) | 9.5 s | | 47.8 |
| A host's heartbeat p99 | 42 ms | 60 | 100 |

| The busiest machine of | Computing | In the kernel and tunnel's sending | Waiting for its disk | Stolen | Idle |
|---|---|---|---|---|---|
| Replicas | 18% | 18% | 4% | 5% | 55% |
| Gateways | 9% | 40% | 0% | 4% | 47% |
| Store hosts | 12% | 22% | 3% | 36% | 28% |
| Routers | 4% | 13% | 0% | 12% | 71% |

**The machines mostly waited, for the network.** Two thirds of a typical heartbeat is outside the leader: two hops each way, and its turn behind the last answer at store and gateway. The floor has the same.
**The last were last on slower machines.** The store host with 100 ms was also the latest in sending, at 32 ms, and a store host lost up to 36% of its time to its own host. In the worst seconds no stage of the leader took over 7 ms, with one exception of 36.

### What it showed

- `tenfold` is at this network's floor. The replicas took 5.7 cores in all, against 10 where they share a machine with the simulator. Applying was 32% busy and the log 52%.
- `tenfold` with feeds runs, and misses only its lag among the feeds' limits. A feed server takes 2.5 cores for 1,000 writes a second.
- `ingest` no longer collapses. The three subscribers to every key fall behind, and their profile shows why: each spent 21 of its 30 s in the simulator's own check.
- **When a zone froze, with the leader, a gateway, a feed server and 200 stores, some feeds stood still until it thawed.**
- **Four million a second held about 120 ms for ten seconds, and then collapsed.** Reports waited 166 ms at the median to be proposed, though applying was 59% busy. Store hosts lost up to half of their time.
- The busiest gateway handled 109,000 segments a second, and the floor's relay 19,000.
- A cut of power was not tried.

## The second visit

These questions were written first. They need the same 38 machines.

| Question | Why one machine cannot answer it |
|---|---|
| Do the feeds now come through a frozen zone? | One machine showed 3 to 7 s of lag from the cause that was mended, and never the standstill |
| Do `ingest`'s subscribers to every key keep up, now that the simulator checks them faster? Is a link with jitter taken for a full one? | One machine offers a third of the writes, and loopback has no jitter |
| Does 4 million a second still collapse, now that the log's pipeline widens with the time of a commit? | The cap only binds when a commit takes 8 ms |
| Does the last feed server still take 48 s to attach 20 million regions? | It took 11 s on one machine |
| Is anything lost if all replicas lose power under `tenfold`, and how long do heartbeats wait? | A killed process keeps its unsynced writes |

They were held for 24 minutes, or 81 core-hours. **This fleet was much worse than the first:** store hosts lost up to 67% of their time, and the floor had 14 and 65 ms at the rated load, and 22 and 67 at ten times that.
Every run was void, and each row is one run. None that ended lost a report, gave a wrong answer or skipped a change.

My script lost the first two runs, since the feed servers' time limit began 45 s before the others'. `tenfold` with feeds took 214 s to set up, had heartbeats of 0.6 to 2.4 s, and was stopped.
So `ingest`, 4 million a second and the time to attach have **no answer**. The time went instead to a fault that the first run had shown: half of the changes were not delivered before anything had failed.

| `rated-ticked`, 15 s, seed 90321 | Heartbeats | Delivery; lag | A feed server's packets a second, at most | Servers that found their link full |
|---|---|---|---|---|
| The first visit's build | 14, 50 | 913; 840 | 13,000 to 15,000 | |
| ecb4b1b3: rounds by a budget of cores, and pacing when the link seems full | 20, 69 | **20,316; 13,435** | 39,000 to 47,000 | Both that were looked at |
| Rounds also by a budget of packets, and a stricter test of the link | 20, 73 | 153; 602 | 22,000 to 35,000 | None |

Loopback had shown only the gain of shorter rounds, since its packets are cheap and it has no jitter.

**`zone` under TLS still stands still,** on the last of those builds (seed 90314). The lag's p99 rose by a second each second, from the freeze until ten seconds after the thaw, to 36 s. Its median was 2.4 s, so only some subscribers stood still.
There were 37 million repeats and 1,553 reconnects, and heartbeats had 2.6 s in the worst window. All eight servers took their link for full three seconds into the load, before the fault, and delivery rose from 208 ms to 1,220. So pacing was taken out again.
The standstill was there in the first visit too, without pacing, and is not traced.

**A cut of power to all three replicas under `tenfold` lost nothing** (ecb4b1b3, seed 90316). It dropped their unsynced writes, and they started again a second later with no memos.
They elected a leader within half a second, and served after 20 s, all of which went to loading the snapshot and replaying the log. The longest wait for an acknowledgement was 22.5 s. Lookups were still timing out 25 s later, and were back at 118 ms after 30.
153 million reports and 3 million lookups were checked.

## The third visit

These questions were written first. They need the same 38 machines, and the floor is taken before anything else, so that a bad fleet can be given back.

| Question | Why one machine cannot answer it |
|---|---|
| Do the feeds come through a frozen zone under TLS, now that reading history no longer costs a round trip for each moved region? | The standstill lasted as long as 600 round trips, which loopback makes short |
| Do `ingest`'s subscribers to every key keep up? Does `tenfold` with feeds keep its lag, and how long does its last server attach? | Neither fits on one machine, and the second visit lost both runs |
| Does 4 million a second still collapse? | The mended cap only binds when a commit takes 8 ms |
| Is the floor steady enough to tell 20 ms, or 1.5 times itself, on 600 machines? | It is a property of the fleet |

It took two fleets, held for 11 and 17 minutes, or 104 core-hours. **Both were worse than the first visit's.** Every run was void, and each row is one run. None that ended lost a report, gave a wrong answer or skipped a change.

| The floor: median and p99, ms | 200,000 a second | 2 million |
|---|---|---|
| First visit, before and after | 14, 43; 14, 34 | 15, 51; 12, 34 |
| Second visit | 14, 65 | 22, 67 |
| This visit's first fleet | 16, 47 | 21, 56 |
| Its second, as it came | 23, 67 | 40, 110 |
| The same 15 minutes later, with the quietest machines as replicas | 16, 101 | 18, 80 |

### The first fleet gave no verdict

`zone` under TLS hung twice (d5fe1157, ae1d5f52). After the freeze one machine with 750 subscribers on 4 cores stopped completing handshakes, and the simulator's rounds waited for it. My time limits ended both runs, and one of `ingest`, before the simulator's own.
The logs still showed two faults, both mended in 1de59fa2: workers with only subscribers were in those rounds, and a feed server threw a store's answer away whenever a busy replica refused its lookup.

### The second fleet

The build was ff417eab. Load workers had 8 cores. The three machines that had lost most to their hosts were left out, which left 10 store hosts and 5 gateways. That helped little, since the loss moves: in each run some machine lost 58 to 65% of its time.

| Run | Seed | Heartbeats: median, p99, worst window | Delivery; lag, in the worst window | |
|---|---|---|---|---|
| `zone` under TLS, 50 s | 90411 | 20, 86, 122 | 7,045; **12,911** | 4.6 million repeats and 650 reconnects |
| `takeover`, 28 s | 90413 | 15, 47, 61 | 344; **6,652** | The workload forces 6,000 |
| `rated-ticked`, 20 s | 90412 | 50, 713, **819** | 350; 1,917 | A replica's machine lost 62% |
| `ingest`, 25 s | 90415 | 13, 180, 332 | Narrow: 9,961; 3,113. To every key: 38,273; 22,784 | The stores made only 665,000 writes a second |
| `tenfold` with feeds, 30 s | 90414 | 139 to 2,073 in spans of 5 s | | Setting up took 247 s, and my time limit ended its checks |

- **Feeds no longer stand until the zone thaws.** The lag fell from 31 and 36 s to 12.9, and the repeats from 37 million to 4.6. That is still twice what the takeover forces.
- **With a machine for each server, a fifth of the stores are taken over in 0.65 s more than is forced.** The target is 0.5. One full machine needs 2 to 5.
- The subscribers' new rule for a full link did not misfire as pacing had: the typical delivery took 37 to 72 ms in the first three runs. Whether it slows the widest subscribers of `ingest` cannot be told from this fleet.
- The map of 20 million took 120 s to load, and the shards were cut after 83, on part of it. One feed server then said that it had no memory for its regions, and the next cut came three minutes after the first.

## The answers

| Question | Answer |
|---|---|
| Does `tenfold` with feeds keep its limits? | On the best fleet, heartbeats had 1.2 times the floor's p99, delivery held, and the lag missed, with 860 ms against 500. The later fleets were too starved to say more |
| Does `ingest`? | No. It carried 970,000 writes a second on the best fleet, where narrow subscribers lagged 938 ms and the widest 10 s |
| TLS, a lost zone, a cut of power | Nothing was lost. A zone costs feeds 13 s, and a cut of power under `tenfold` costs heartbeats 22 s |
| Does 4 million a second still collapse? | No answer. It was not run on fleets that could not hold 2 million |
| Does the rated load keep 20 ms on 600 machines? | **Not asked.** The floor's p99 lay between 34 and 101 ms on 38 machines, and moved by half within one visit. Neither 20 ms nor 1.5 times the floor can be told there. It needs machines with cores of their own |
