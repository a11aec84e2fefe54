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

Two limits remain. A gap or silent region that lasts holds the round open, so the tables grow by an
entry for each eviction until it is reported; `Stats.DepartedIDs` shows that. I chose memory over a
possible older epoch. And an out-of-date report counts for a round like a fresh one.

## Why the limit cannot be closed

**It can happen.** Region 9 has `[,c)` at version 1, and its heartbeats are late, or come from a deposed
leader. Region 1 takes those keys, moves to `[c,)`, is saved there at version 6, and is evicted. Region 9's
heartbeats end two rounds, and 1 is forgotten. Its late report of `[,c)` at version 4 is then saved.

**Closing it takes memory for every ID that ever left.** Take any set S of N IDs out of 2N. Let the log hold
region 9's heartbeats for `[,c)` at version 1, while the IDs of S take `[c,)` in turn and evict each other, and a
last region evicts the last of them. The spans come out the same for every S. Now reports arrive, with rising
counters, of some ID Z at `[,c)` and version 3.

- If Z is in S, an honest cluster can have made them: 9 split off Z and merged into it, and later Z moved to `[c,)`.
  They are older than what was acknowledged for Z, so P2 says that none may be saved.
- If Z is not in S, an honest cluster can have made them too: the same, but Z stayed. They are the heartbeats of the
  live owner, so one must be saved, or the map never reaches the truth.

So the state must tell every S from every other, which takes about 2N bits, and N grows by 36 million a day at the rated load.
Time does not help, because region 9's heartbeats can be late by any amount. `TestForgottenIDIsLikeANewOneUntilItsKeysAreUpToDate`
shows two such logs that end in the same bytes.

| Way out | What it breaks |
|---|---|
| Never forget, in any encoding | Bounded memory and snapshots |
| Refuse unknown IDs below the highest forgotten, or those that a fixed-size sketch suspects | The second case. Stores take IDs ahead of use, so live regions would be shut out until their versions rose, perhaps for good |
| Save a suspect, but refuse lookups of its ID | The same regions could not be found by ID, and a lookup by key would still give the older epoch |
| Longer or more rounds | Nothing, and it closes nothing: the reports only have to be later |
| Count a report for a round only if it proves that its region was alive after the round began | It closes the limit, but every store would have to confirm its leadership after hearing of each round. Stores that follow today's API would hold every round open |
| Require an ID to keep its start key | It closes the limit, but refuses stores that merge into either neighbour |

None was taken, so the rules and the formats are as they were, and guarantees.md gives the exact conditions. I had
written that only a report under way for over a minute could pass for a fresh one, and that only lookups by ID were
affected. Any out-of-date report can, and a lookup by key shows the same region.

**The conditions are held against the model**, which never forgets. A first search used the usual random histories, with
a minute between messages. It found no returning ID in 5.4 million messages, but then found none with the memory of IDs removed
either: stale spans are replaced too soon. `TestForgettingDiffersFromTheModelOnlyWithinItsLimit` has three
possible boundaries, and lets whatever the map holds go on reporting. An ID returned in 28 of 30,000 histories, each time within the conditions.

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
| No memory of departed IDs | yes | yes |
| IDs are forgotten on a timer | yes | yes |
| IDs are forgotten a round early | not tried | yes |

The last three need the search for returning IDs. The usual histories catch only the first of them, when stores lie.
