# Spreading peers when labels are missing

## The problem

`rebalance --spread zone,rack --drain 2` exited with 0, and left 172 of 1,200 regions with two copies in one zone, where there had been none.
The flag took one label, nobody had one called `zone,rack`, and a store without the label was a zone of its own. Any misspelt label did the same.

The kind of fault is that what the planner does not know, or cannot have at the moment, passed for being spread. It had two more cases.
A new store without a zone was given copies from any zone. And a drain crowded a zone if the only other store in the right one had missed a report, or was full.

## Options

| A store that lacks a label is | Verdict |
|---|---|
| A zone of its own | The fault |
| In one zone with all others that lack it | Evening out still moves a copy from a known zone to one that may be taken |
| In every zone | Labelling stores one by one, beside a running planner, would move regions off those that are still to come |
| **Worse than a free zone, and better than one known to be taken. No copy leaves it for that alone** | No move loses what was known. The price is that such a store stays empty while labelled ones can take the copies |

One number ranks a store beside a region's other peers: six bits for each label, the first highest. So no later label outweighs an earlier,
and choosing a taker, finding a region uneven and refusing a move all compare that number. A label that no store has is refused, unless it is only the default.

A drain now waits for a silent or full store that could keep the peers apart. A repair does not, since a missing copy is worse than a crowded one. The replicas' own checks
of drains and removals use no labels, and have no such case.

| `BenchmarkPlan`, 2 million regions, two runs on a busy machine | Before | After |
|---|---|---|
| Even | 0.10, 0.11 s | 0.11, 0.15 s |
| 60 stores join | 0.70, 0.84 s | 0.72, 0.88 s |
| A zone is lost | 1.5, 1.6 s | 1.8, 2.0 s |

Each plan has as many moves as before.

## A map that is half reported

After a reset of all keys, a running planner evened out the stores that had reported against those that had not: about 270 copies in an even cluster of 800 regions.
Waiting while there is any gap would stop it for good where some keys are unused. Waiting while the gaps' bounds change would stop it where a store adds regions at an edge.
It waits while their number has changed in the last 30 s, after which a silent store is down, and that case now makes no move. A single plan, or a planner's first, has nothing to compare with, and does not wait.
