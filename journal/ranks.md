# Offers that carry their own rank

## The problem

[Disputes](bugs/PL19-feeds.md) kept a store that owns keys wrongly from passing the true leader's writes. Every offer was a claim, and keys with two claims went only by the map. That had three costs.

| Seen | Cause |
|---|---|
| `takeover` had a lag of 12 s, where it forces 6 ([TH1](bugs/TH1.md)) | A frozen store stays connected, so each heir waited for its report, and 1% of those are up to 8 s late |
| A region cost a server 31 µs | A claim, and a lookup |
| With a whole cluster on one core, a subscriber to every key [stood still](stalls.md) | See below |

## The stall under starvation

It was reproduced at the first try, by `TestGatewayFeeds` under `-race` on one core, with a log of what held the keys and of each step's time. The lag reached 131 s, and the oldest keys were always in transit.

The guess was work that timed out and began again. Hardly any did. A scan took 0.2 to 0.8 s, the reading of the retention point after it 1 to 5 s, and the lookup 1 to 3 s. A region stayed on a store for a few seconds.
An answer for keys that have left again is meant to advance them all the same, and a test showed that it did. But in that test the next store's offer had not been heard. Once it had, it was a rival claim, the map named the rival, and
the answer was thrown away. So a region that moved faster than it was attached never advanced. `TestARegionThatIsOfferedAgainBeforeEachAnswerIsAppliedStillAdvances` fails on the old rule.

With ranks alone, the three servers' captures went on, 3 to 38 s behind. The subscriber still stood, in its first window of history, which is a second cause.
A scan also held one of its lane's two places while it waited for the replicas, so a region could come and go before it was asked for. It now leaves the lane after 200 ms.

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
