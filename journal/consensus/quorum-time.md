# Time that one clock cannot move

## The problem

Each log entry had its leader's wall clock, and timestamps follow that forwards only. So one clock that was years fast for a moment left them years ahead ([CK1](../bugs/CK1.md)).
A recovery then had to guess how far a lost leader's clock had been ahead. Each replica saved the others' leads, and tried to tell steps of its own clock from pauses.
Each rule for that brought a new case in which timestamps went back ([TT1](../bugs/TT1.md), [UD3](../bugs/UD3.md), [UH1](../bugs/UH1-UH2.md)) or jumped by years (UH4).

## The rule

Pings already carry the sender's clock. A reading advances with the receiver's monotonic clock, and is dropped when its connection ends. Nothing is saved.

A stamp is the last one, advanced by the monotonic clock. If a majority of the voters' clocks have passed that, it rises to the latest time that they have all reached.
If a majority are more than a second short of it, it falls to the earliest time that none of those has passed. A reading counts as short only by what its [round trip](../bugs/GG1.md) cannot explain. Followers take the last stamp from the entries that they apply, after a restart too.
A replayed stamp lacks the time since it was made. So pings also carry the time that each voter has kept, and a stamp rises to that unless a majority of the clocks is short of it ([OT1](../bugs/OT1.md)).
The leader's own clock is used if it is at most a second past what a majority has reached.

With a minority of wrong clocks, a stamp is therefore at most a second ahead of a right one, well within the ten seconds that a restore allows for.

## Options

Only the last was built. The others failed on paper.

| Option | Why not |
|---|---|
| Always the latest time that a majority has reached | With one of three dead that is the slower of two clocks, so one unset clock takes stamps back to 1970. And readings are late, so stamps would follow every delay on the network |
| Stamps that never fall | Clocks that were all fast and are then set would leave time running ahead at full speed, and it would outrun the next restore's floor |
| The leader's clock whenever it is within a second of the last stamp | A clock that creeps drags time along without limit while a voter is dead |
| Bounds on both sides, and the leader's clock within a second of the lower one | Chosen. With right clocks, stamps are just what they were |

## The checks

`TestAMinorityOfClocksCannotMoveTime` runs the real package in 400 seeds of 2,000 steps, with three to five voters: clocks jump both ways or creep, readings are up to 0.3 s late, and replicas stop, start and lead.
It ran before the package was connected. My first bound for a step back, one second, was wrong by a reading's delay. Other tests cover a lone voter, and clocks that were all wrong and are then set.
`test/clocks_test.go` has the five bugs on real processes, with `quarry recover` in place of the forced recovery.

## Rounding

A check from outside saw a timestamp lead the clock by 40.1 ms, where the window is 40. Each time was kept as the difference of two clocks that had been rounded down apart, which can be
a millisecond too high, and the rule keeps the highest. A stamp that went to a follower and back could gain a second one. Differences are now exact, and only the stamp is rounded, downwards.
Shortening the window by 2 ms would have hidden it, and left every stamp ahead of the clock. The tests are `TestAStampNeverLeadsRightClocks` and
`TestAfterAWindowIsClosedTimestampsLeadByNoMoreThanItsLength`. The older tests missed it because their monotonic clocks began on a whole millisecond, or allowed 2 ms.

## What is left

- A lone voter's clock is a majority.
- If most clocks were fast, as in TT1 and UD3, a recovery covers what stores have seen, by their bounds. A timestamp that only a router or a lost store holds can be above the new floor.
- If all clocks are put back by less than a second, stamps stay that far ahead.
- A wrong clock no longer shows in timestamps, and a second one could make a majority. So `quarry status` now names a replica whose clock is off by over five seconds.

## Why no restore can cover a timestamp that only its holder has seen

Take two histories with the same backup. In the first, nothing happens after it. In the second, most clocks jump by some amount, one router takes a timestamp, and the cluster is lost before any store has taken another.
The backup, the stores and the restoring machine's clock are the same in both, so the new cluster must choose the same floor in both, and the jump can be longer than any floor.
Only the holder knows, so the holder is asked: that is `--time-floor`. A Go client refuses the new cluster, so no client's own timestamps ever go back.

| Way round it | Why not |
|---|---|
| Follow no jump of the clocks without an operator's consent | After every replica has restarted, a jump cannot be told from the time that they were down. Each long outage would need an operator |
| Catch up with the clocks slowly | At any pace above the true one, timestamps still get ahead without limit |
| Hand out nothing past the bounds that stores have saved | A cluster with no store up would stop, and the stores that saved them may be among the lost |
| Give each cluster low bits of its own | Timestamps would not repeat, but would still go back. Ranges could no longer be consecutive |
| Give each cluster high bits of its own | Two restores of one backup cannot be ordered without a clock, and timestamps would not tell the date |

`TestARecoveryStartsAboveTheGivenFloorWhereNothingShowsThatClocksJumped` shows both the limit and the remedy.
