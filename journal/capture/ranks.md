# Offers that carry their own rank

The rule that is described here lost writes, and [claims](heirs.md) have since returned beside the ranks.

## The problem

[Disputes](../bugs/PL19-feeds.md) kept a store that owns keys wrongly from passing the true leader's writes. Every offer was a claim, and keys with two claims went only by the map. That had three costs.

| Seen | Cause |
|---|---|
| `takeover` had a lag of 12 s, where it forces 6 ([TH1](../bugs/TH1.md)) | A frozen store stays connected, so each heir waited for its report, and 1% of those are up to 8 s late |
| A region cost a server 31 µs | A claim, and a lookup |
| With a whole cluster on one core, a subscriber to every key [stood still](../checking/stalls.md) | See below |

## The stall under starvation

It was reproduced at the first try, by `TestGatewayFeeds` under `-race` on one core, with a log of what held the keys and of each step's time. The lag reached 131 s, and the oldest keys were always in transit.

The guess was work that timed out and began again. Hardly any did. A scan took 0.2 to 0.8 s, the reading of the retention point after it 1 to 5 s, and the lookup 1 to 3 s. A region stayed on a store for a few seconds.
An answer for keys that have left again is meant to advance them all the same, and a test showed that it did. But in that test the next store's offer had not been heard. Once it had, it was a rival claim, the map named the rival, and
the answer was thrown away. So a region that moved faster than it was attached never advanced. `TestARegionThatIsOfferedAgainBeforeEachAnswerIsAppliedStillAdvances` fails on the old rule.

| Build, one core each | Captures were behind by | The subscriber |
|---|---|---|
| Disputes | 110 s, and growing | Stood still |
| Ranks | 3 to 38 s | Got no resolved timestamp |
| Also the new reader of history, and a scan leaves its lane while it waits for the replicas. Two runs | Over 160 s in the longer run | In that run it got past two faults, and then stood still |
| Also fewer lookups. Two runs, read for about 100 s | 1 to 50 s | Got no resolved timestamp |

A trace of one key explained the third row. Answers waited 10 to 20 s to be applied, while their keys were asked for again each second. A scan was still divided after its store had answered, at three calls to the map,
and one neighbour's high rank had the others looked up.

**The test still failed in all five runs.** What is left is probably the subscriber's history, and was not traced. That is read key by key from the store that capture follows, and a starved capture is seldom attached to a region before it moves again.
Taking the keys from any store that answers for them, at a rank as high, might cure it.

Keys in transit are now read from the store that the map names, which capture would give them to as well. Later runs on one core, one before that change and one after, both got past all five faults, and failed because too few writes were acknowledged.
So the stall was not seen again, and the change is shown only by its own test.

## Options

Among stores that keep their obligations, any choice between two offers is safe, since only the owner can tick. The choice matters only against a store that ticks for keys that it has lost. Claims, marks and surveys shut those out for `storenode`,
but not for a node of another kind, or for folders from before the first survey. So some protection stays. All but the last were turned down on paper.

| Option | Verdict |
|---|---|
| Give keys to whoever ticked last | It is the rule that lost writes |
| Take a store that has not ticked for a while as gone | Needs nothing of stores. But a wrong store then gets the keys whenever their leader is slow, and an answer rests on a timer |
| The feed server reports the offer to the map | A write and a round trip for each region, when the replicas are busiest. Offers would need whole reports, and feed servers the right to make them |
| An offer has the timestamp at which it was adopted | Nothing to keep for each piece. But an old copy takes a fresh timestamp when it starts |
| **An offer has its region's epoch and term** | The map's own order, without the map. They are on the store's disk, so an old copy has old ones |

A rank is those three numbers in 63 bits. In full they would have added 24 bytes to each piece, and not 8. One that does not fit counts as none.
It travels in the answer to a scan, not in the event: all feed servers read one ring of events, and those of the last release could not decode a longer one.

Stores of the last release give no rank. They could simply have been believed, but their manual promised that the map guards them. So the map still decides for them, once, and a refusal is remembered.

## What was given up

- Keys no longer stop while two stores offer them. Without ranks, if the map has a gap or changes its mind, the store that has the keys is followed until the other's next answer. With ranks that lasts from the later owner's offer to its first answer.
  A deposed store that ticks could always do harm before that offer was heard, so this widens a hole and opens none.
- A rank is that of the adoption, since splits need no call. An old copy that splits by itself and then restarts can outrank the owner. If the map names the owner at a rank as high, it regains the keys at its next tick, and what it wrote in between can be missed.
- Neighbours on one store are joined only if their ranks are equal. So a border that a merge has removed stays, in the store and the server, until the region is next adopted, and costs a `History` call when it is attached.

## What the simulation showed

The rule went through the simulation before any process ran it. A third of `TestAnyInterleaving`'s seeds now give terms, a third give none, and a third mix them. The cases of wrong stores run with ranks and without, but for the one in which a wrong store that was never refused answers first: that now needs ranks.

- With terms at random, no seed lost a change, but a few of 750 stood still: a frozen store with too high a rank keeps its keys while it is connected. Letting the map overrule it would also let a late map give keys back to a deposed store that ticks. That stays, and `TestTermsAtRandomLoseNothing` asks only for safety until all have ticked.
- Dropping the old comparison of ticks let a thawed store without ranks take its keys back by a late map. It now has to tick first.
- A survey can grant keys at a lower rank than they had, so a lower rank cannot be refused for good. That was found by reading.

## What each change gained

All are single runs on a shared machine, and every simulator run was void for its own lateness.

| Change | Measured by | Before | After |
|---|---|---|---|
| Ranks | Lag of `takeover` at a tenth of its size, in ms | 11,141; 8,651 | 6,095; 6,324; 6,259 |
| | Its delivery p99 on two cores | 2,277 | 197 |
| An offer's lane goes by its zone, with no search for its piece | A server's CPU for each of 667,000 regions taken over at once, by profile, on one core. Stores and `Advance` are left out | 12.4 µs | 8.5 |
| Lanes that are behind rest 60 ms after a small scan | Both servers' CPU in scans, in the small `takeover` | 1.0 s | 0.71 |

In that `takeover` each heir's regions come a few at a time, and six processes share two cores' caches. All of capture, ticks and ordinary moves included, then took 25 µs for each region taken over, where it had taken 41. Half is the frontier's.
Two cold searches remain, one to ask and one to attach. The second could start from the first one's leaf, but a leaf can pass to another zone in between.

## Workloads

One void run each, shortened and scaled down. None was run at full size, and none gave a wrong answer.

| Workload | Worst lag, s | Delivery p99, ms | Simulator's worst lateness, ms |
|---|---|---|---|
| `takeover` at a fifth, on 7 cores | 6.4 | 189 | 44 |
| `zone`, likewise. Feeds were current 0.6 s after the last takeover | 6.4 | 688 | 375 |
| `firehose`, likewise. Every 3 s a fifth of the stores are down for 1 s | 6.1 | 5,571 | 1,843 |
| `firehose` at a twentieth, on 2 cores. Every 2 s one store is down for 1 s | 5.4, and 0.7 before any fault | 2,081 | 477 |
| The same with one replica, and no reads of the map | 1.6 | 77 | 24 |

## A restart

The replicas and the one feed server are killed, with 2 million regions and everything on three cores. Times are seconds from the kill.

| Build | Lookups return | Feeds return |
|---|---|---|
| Disputes | 7 | 26 |
| Ranks, and no division of a scan that is only queued | 5; 4 | 20; 15 |
| The same, listing the map first (`experiments/attaching`) | 6; 5 | 24; 17 |

**Feeds do not return with lookups.** The cores are full. A region costs the server about 4.5 µs, its store about 2, and the replicas the rest, while heartbeats take half the machine.

On a busy server nearly every scan of a start was overdue, and each then listed 1,024 regions of other stores: a tenth of the profile. A scan is now divided only if its first two regions are its store's.

A start still looks up each region, since the first store heard may be the wrong one. Listing the map was expected to cost a tenth as much. It did end the lookups, and on two cores it was 4 s quicker. But its one goroutine
set the pace, the server visited each region twice, and the replicas' CPU hardly fell.
