# A handover counts only as far as its giver has ticked

## The problem

A taker with proof of a handover got its keys without the map, and the map's reports then had to be sorted into late ones and news.
Five fixes moved that line, and [WF2](../bugs/WF2.md) and [WF3](../bugs/WF3.md) crossed it again. A proof shows that a store released keys, and not that it has not taken them back.

## Options

| Option | Verdict |
|---|---|
| Take a report for late only at the very rank that its store was heard to leave | Written, and dropped unrun. A giver that takes keys back at the same epoch and term changes nothing in the map, so there is no report to sort |
| Go only by the map | Safe and the simplest, as for `storenode`, which gives no proof. But every late report then holds up its feeds, by up to 8 s in the workloads |
| Attach the keys, and count the giver's tick in their zone | Keeps live delivery. But every reader of a piece would need two sources, and a frozen giver would need lookups all the same |
| **Until the map names the taker, follow its answers as far as the store that the map names has ticked** | Chosen. That store's tick, with no offer before it, shows that it was without the keys |

No report is ignored as late any more. A reader of history or contents asks a taker only if the givers have ticked past what it reads.

## What the simulation showed

`TestNoWriteIsPassedForAStrayHandover` has a store adopt copies of the others' handovers. It broke the first three forms of the rule.

- Keys went from A to B and back. A's ticks showed only that A had not written. So after another store's report, the map's rank must be the one that was left.
- A later owner's offer was taken to show that nobody had the keys before it. That now counts only with no report, and no release of its own, in between.
- An answer for keys that had left again counted on its proof alone. Once there is a report, the map must have named its store.

It then passed 1,000 seeds.

## Cost

A move with a proof costs a lookup, unless its report is heard first. Until the map has it, the keys are read once a tick, and changes past the giver's tick are sent again.
So a write just after such a move can come 100 ms later, and the keys wait for the report if their giver is out of reach. The workloads were not timed again.

## Keys that waited for a tick

With a lookup for each move, `TestCapturesHistoryThenLiveChangesThroughMoves` failed in about one run of 20 beside load. Its stores stop ticking at the end, and three kinds of keys waited for another tick:
those that changed hands during a scan that had not asked the map, the same after a partial answer, and those put off by an answer that was older than the last tick. All are now asked for again at once.
