# A feed asks for the report that it waits for

## The problem

A feed follows an heir only once the map names it, since [silence shows nothing](heirs.md#silence-shows-nothing). So one late report among 400,000 held every wide subscriber.
`takeover` forces 6 s of lag and had 12 ([TH1](../bugs/TH1.md)). A late report of a split or merge leaves a gap, which held a feed in the same way, and a lost one held it until the next heartbeat.

## Options

| Option | Verdict |
|---|---|
| Believe an heir once the old store is silent | Built earlier, and lost writes |
| The feed server reports the offer | Puts a wrong store's word in the map, for routers too |
| Stores send every announcement twice | Doubles the replicas' load just when it is highest, and does nothing for a gap that another store's report makes |
| **The feed server asks the store to report again** | Chosen. The map judges the report as any other, so a wrong store gains nothing that its next heartbeat would not |

## How it works

The store's claim remembers that the map did not name it. The scan that follows at its next tick carries one bit for those keys, unless the report has been heard meanwhile. The bit weighs in no choice between stores.
A prototype set it only for keys that the map had denied the store, which left out gaps, and handovers from a store that then froze.

The prototype also passed every request on. Replicas that were 5 s behind would have had each waiting report 50 times from each server. `storefeed` now doubles the pause for each key, which makes that 7 times in all.
The node reads a channel, so a slow node delays no scan. A store shows the ability only once its node has taken that channel, and stores of v0.7.0 are never asked.

In the simulator a repeated report is as likely to be late as any other.

## What it gained

These are the worst lags, in seconds. The full-size runs alternated with v0.7.0 on 32 cores, with seeds 7701 to 7703, each build under its own simulator. They had the other feed changes of that day too, of which [one was later taken out](../delivery/feed-overload.md#moves-during-a-backlog). All were void for the simulator's lateness.

| Run | Forced | v0.7.0 | Now |
|---|---|---|---|
| `takeover`, 16 s | 6 | 13.9, 13.8, 14.0, each still rising when the run ended | 9.1, 9.0, 9.0 |
| Its delivery p99 | | 2.8, 1.2, 1.5 | 2.8, 2.8, 2.7 |
| A third of the stores, within 3 s | 4 | 12.0, 12.6, 12.0 | 11.3, 10.8, 11.8 |
| When those return | 0 | 1.9, 1.7, 1.7 | 1.4, 1.5, 1.7 |
| A third of 200,000 regions, on four cores, this change alone | 4 | | 4.9 under the profiler, 4.2 |

**The target of the forced time and half a second is missed at full size.** The tail of late reports is gone, and what is left is work. The machine was probably full: the run takes about 20 cores before any fault, and the newer
simulator keeps everything off the leader's eight. That would also explain the later deliveries. It was not checked by a run under one simulator.

## What a region costs

By profile, each of the two servers spends 44 µs on each of 660,000 regions: 11 on its Offer, 10 to ask for it, 15 to apply the answer, 4 on its report and 4 on the scan and lookup. A third of the stores in 3 s would need 10 cores a server.
The profile is flat. A region is visited four times, each time with cold searches of its zone's pieces and claims, and half of the time is those searches.

The roofline is about 1 µs, which is what a region costs when a start attaches it by sum. The next step is to take a failed store's regions in the same way: in key order from the map, and one sum for each heir. It was not built.

When stores return, each sends thousands of Leaves at once. A store's first batch was applied on the relay's goroutine, so 200 of them held every other store's events. A batch with over eight offers or leaves now goes to its store's own goroutine.
That was found by reading, came after the runs above, and was not timed.
