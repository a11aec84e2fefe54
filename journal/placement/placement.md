# Orders, the planner and the kit

With three real nodes on Pebble the map and the feeds were right at once, but nothing could tell a node to do anything. The rebalancer drove only
simulated stores, moved only leaders, and sent a third of the data to a store that had been drained and killed. Options were weighed by argument, and
only the chosen ones were built.

## Delivering orders

| Option | Verdict |
|---|---|
| In the answers to heartbeats, as PD does | No packet more, but a look-up for every message, a new field in the frames, the gateways and both reporters, and a store that leads nothing gets no answers |
| A watch for each store | The quickest, but nothing in the log would say whether a store had heard, so no cancellation could ever end |
| **In the answer to the store's report on itself** | Chosen. That call is needed anyway, for stores that lead nothing. It goes through the log, so delivery is recorded, and a fenced process gets nothing |

The price is a wait of up to one period for a step that goes to another store than the last. The leader sets the period so that all stores together make 100 calls a second, or 500
while there are orders, up to 1,000 stores. Past that they report every 10 s.

Orders are compared with the map when their store reports and at each tick, and not when a region's report is applied. That keeps them off the heartbeats' path, and covers
evictions and resets with no code. A tick with all 4,096 pending takes 2.5 ms.

## A move is one order

If the planner gave each step, one that died after adding a peer would have to guess which to remove, and a wrong guess copies the region again. So an order lists its
steps, and the replicas arm the next when the map shows the last. A new term alone re-arms a step, since one that raises the epoch cannot have happened. A transfer raises only the
term, so it might have, and it ends as outdated.

Adding every new peer before removing any was a wrong guess: bringing a region to its neighbour's stores took six peers. The steps now alternate.

## Destroying only on a record

Removal and recreation first trusted the map: no region there meant nothing held, and a peer meant a copy. Neither holds after a reset or a restore, nor while a single
copy moves. These options were weighed by argument.

| Option | Verdict |
|---|---|
| A give-up records the gaps that it finds, and those are filled | A live store can fill one and leave it again in mid-split, so the record would need trimming on the heartbeats' path |
| A give-up plants a region of the dead store in each gap | It shuts out an owner that is only slow |
| Wait some time after a restore | No time is long enough for a store that is down. It remains only for stores that cannot be asked |
| **Each recreation starts a roll call, and is held back until all have answered** | Chosen. Whoever has the keys reports or names them, which ends the order. Each store's record keeps a few numbers, and the copies that it last named, so that givers can tell which is the newest |

A region is unconfirmed while the time of its last report is 0. That needs no bit in the record, the snapshot or the wire, and no comparison of clocks. It takes one pass over the
map at a restore or forced recovery, and loses those times.

Stores could have declared whether their peers hold data. Counting only the leader needs no declaration, and is right for stores that were built before it.

### Displaced regions

What was known of the true owner was still lost by a restart, or never written down ([TI4](../bugs/TI4.md), [TF9](../bugs/TF9.md)). These options were weighed by argument.

| Option | Verdict |
|---|---|
| A node keeps its rivals on disk | It misses a folder that starts only after the reset, and one that heard only a wrong report. One bit of it is kept, for restores |
| After a reset or restore, a node that starts waits for every store | One dead store would stop the whole cluster until its keys were given up |
| The replicas detect an old folder by a number that rises with each release | It says nothing of a store that a wrong report has robbed, and a restore loses it |
| **The replicas keep what a reset or a stranger's report takes from a store, until that store has answered** | Chosen. One record guards both its removal and older copies |

A give-up once dropped that record ([TP1](../bugs/TP1-TP3-TP4.md)). It now stays, at most 16 KiB for each such store, and a node saves the last roll call that all its regions have come through, so that old records cost it nothing.

A wide report visits none of the regions that it evicts, and no rule may depend on the sweep. So it counts against every store. A displacement starts no roll call
at once, or a sick store could make all others report without pause.

## The planner

It scans the map into an array with no keys or pointers, and plans on that. The size index could give the stores' totals without a scan, but not which regions lack a
peer or share a zone.

Filling new stores to the mean would move 5.3% more than is needed to bring them within 5%, and stopping at the edge would start again at the first drift. They are brought to four fifths of the
tolerance. Moves that take from a store above the band to one below it come first.

Three zones with three peers pin each zone's total, so the stores of a small zone can never reach the mean. A last pass evens out any two stores that are further
apart than the band is wide.

The number of peers is, by default, what most regions have. Regions with an order are left out of that count, or a small cluster with everything on the move would settle on one more.

Evening out repeats until a pass moves nothing, and only each region's last place is ordered. A plan lives 30 µs for each region, and at least 2 s: timing its scan
counted outages too. A running planner keeps the moves that it has yet to order, and [resumes them](../bugs/PL18.md). The map says which sizes are [unmeasured](../bugs/PR1.md).

### At 2 million regions

Planning alone, on one core, takes 0.08 s for an even map, 0.72 s when 60 stores join 600, and 1.5 s when a zone is lost (`BenchmarkPlan`). The scan is the rest, and it gets only a follower's
share for large reads.

One run of [`bench/placement/run`](../../bench/placement/run) on v0.4.0, with 2 million regions on 660 simulated stores, `--rate 2000` and `--store-limit 16GiB`. Three replicas, the simulator and the
planner shared 4 cores, so heartbeats, splits, merges and moves were cut to a fifth of the rated load. Simulated stores copy no data, so real ones take as long as their copying does.

| | Result |
|---|---|
| Draining 60 stores | 506,000 moves in two plans, in 478 s |
| Those 60 joining again, empty | 336,000 moves in two plans, in 437 s. They copied 1.01 times the least that brings every store within 5% |
| Afterwards | Stores held 0.96 to 1.04 of the mean, and led 0.95 to 1.05. The next plan had 2 moves, which copied nothing |
| A plan, with its scan | 0.9 to 1.7 s once the heartbeats had stopped, and 4.0 to 5.8 s beside them on those cores, where the aim is 2 s |
| The simulator's checks | No wrong answer |
| Heartbeat p99 | Not known. The aim is within 1 ms of a run without the planner. The moves left the cores full and the run void: 12 to 32 ms without them, and 0.1 to 1.5 s with |

The simulator draws each region's size anew at every heartbeat, so while those ran, the bytes that stores led wandered up to 7% from the mean, and each plan found some leaders to move.

Three runs that were cut short came before it, on the same 4 cores:

| Run | Found | Change |
|---|---|---|
| The rated heartbeats | Checking a drain scanned the map in holds of 128 spans, took 5.6 s and then timed out | The size index answers it |
| The same | The cores were full, and a plan took 41 s | The load was cut to a fifth |
| A fifth | 700 moves a second, with only 535 orders pending. Moves planned in a row share their taker | The plan's moves are mixed: about 1,100 a second, though that run also had even stores and fewer hosts |

Not tried: reading from both followers, and keeping the layout up to date from a map watch, which carries no sizes.

## The kit

What every node would rewrite is the order of calls: register, take a timestamp, adopt; begin, stamp, save, commit; check the guard, save, announce. `storenode` has that. It
leaves out moving data, which is the node's own business, and takeovers, which need the node's consensus.

At first it left out the decisions of a move too, and the example got three of them wrong. Now the map's verdict is the one commit point, and a `Courier` only carries out what the library decides.
A giver does not report a leaving region in its old state, though that would fill a gap after a reset: the stale report would take the reset's mark, and the taker's later pieces would then be outdated by their tombstones.
It names the keys in its answer to a roll call instead. Reads take a timestamp and no lease, since a process at the same address is fenced at once.

The suite sees a node from outside, and a mistake in the order of calls opens a window of microseconds. So the node passes each disk write through the suite, which stalls one in a hundred for two
ticks, and fails some before or after they have happened. Failing the next call, whichever it was, let a planted write in doubt through, so the node now says which call it makes. It restarts its feed server before it reads the history again, or that would come from the server's own log, and not from the stores.

## One check of a drain

The replica predicted the planner with 340 lines of its own, which summed bytes by labels and keepers. It now gives the planner the regions that must move, and refuses if any is left.
`TestADrainIsAcceptedIfAndOnlyIfThePlannerFinishesIt` compares the two on 400 seeded layouts. The old check's tests give the same verdicts.

Refusals now give the planner's obstacle and the regions left, where they gave the room that was lacking. Planning 524,000 regions on 6,000 stores took 8 s of busy cores and allocated 590 MB, so in a drain of over 65,536 copies, regions that are alike move in lumps, in about a second.
I first took an even sample. A model acting as a tester found that it overlooked a rule for one region, in three drains of six. A lump still goes where its first region would, so a large drain that barely fits can be misjudged.
