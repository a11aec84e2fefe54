# What the region tree remembers, and when it forgets

## Gaps and departed IDs

For one key the version only rises, so a gap keeps the version that last covered it. That alone
does not keep a lookup by ID from going back. An ID can wander: it owns `[a,c)` at version 4, merges,
splits, and owns `[c,z)` at version 6. If the map still has `[a,c)` at version 1 when the ID is
evicted, its late version-4 report meets no obstacle. So the tree also remembers each departed ID.

One number is enough, the version at which it left. A report at that same version has the same
range, all of which is now covered or floored at that version or above.

## Forgetting

At 415 merges a second the memory cannot be kept for ever, and every replica must forget alike.

| Option | Verdict |
|---|---|
| Forget after a fixed time | Wrong while any region is silent: its keys still bear an old version. Planted, and caught by `TestDepartedIDIsRememberedUntilEveryKeyIsReportedAfresh` |
| Compare with the oldest "last heard" time | Needs a scan or a heap, and one leader with a wrong clock stalls it |
| Rounds, with one parity bit a span and a counter | Ships: constant work, and the clock sets only the shortest round |

A round ends when every span has been reported in it and a minute of log time has passed. IDs are
kept for the round they left in and the next, in two tables, so forgetting drops one table. A gap
inherits the bit of the region it was cut from. Otherwise, by my estimate, the short-lived gaps of
late splits would nearly always hold a round open at ten times the rated load.

Two limits remain. A report under way for more than a minute can pass for a fresh one. And a gap
or silent region that lasts holds the round open, so the tables grow by an entry for each eviction
until it is reported; `Stats.DepartedIDs` shows that. I chose memory over a possible older epoch.

## Smaller decisions

- **Pieces are applied one after another** in one hold, by the code that applies heartbeats, so
  heartbeats alone lead to the same map by construction. The one difference: an unmeasured piece takes
  its ID's size first, because an earlier piece may evict the parent.
- **The same epoch with other peers is invalid**, like the same version with another range. A short
  report relies on an ID and epoch fixing both.
- **Only the map's total is checked for overflow.** Every range's and store's sum is a part of it.

## Can the tests fail?

The naive model (`internal/regionmodel`) agreed with the tree at the first run, and for 200 seeds,
which proves little until faults are planted. Each of these was caught:

| Planted | By a scenario | Against the model |
|---|---|---|
| A gap forgets its floor | yes | yes |
| Gaps with different floors are joined | yes | yes |
| An equal version may evict or fill | yes | only when stores lie |
| No memory of departed IDs | yes | only when stores lie |
| IDs are forgotten on a timer | yes | no |

In the 15 seeds that run by default, no honest history made an ID wander ahead of the map, so that
case rests on its scenario.
