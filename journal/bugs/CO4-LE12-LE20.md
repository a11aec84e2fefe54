# Beside a dead replica, clean restarts ended the service

**Found by** models acting as testers.

| How it showed | Cause | Fix |
|---|---|---|
| One replica was stopped between the other's fence and the next election | At its fence a witness raised all its testimony to its own term, above the seal that the other then left | An answer carries its sender's fence, which bounds all that the witness can have forgotten of it |
| A replica was stopped in the last rounds of its start | It passed its seal on, but the witness had seen it ask for a higher term | The seal lists such incarnations, requests carry the list, and witnesses forget them |
| The leader died just after the fence, with an entry that only it held | That entry was the floor, and in the further attempt the replica did not count itself | A proved replica counts itself |

[The rule](../consensus/clean-restarts.md) has the argument. It costs four optional fields in messages and seals, which earlier releases ignore.
The first two fixes need this release on both replicas.

**Tests.** `TestSeedsWithStopsAtAnyStepOfAStart` (52 of 60 seeds failed before) and `TestACleanRestartOutlastsTheLeadersDeath`. For safety: the model,
`TestSeedsWithSealsOfInterruptedStarts`, `TestACopyOfASealThatWasPassedOnCannotEraseACommit` and `TestAFenceKeepsWhatWasHeardDuringTheAttempt`.
A planted bug, in which witnesses forget any incarnation, fails the last two. The first 60 seeds of the storm missed it.

**A wrong guess.** A replica whose seal was proved seems to have forgotten nothing, and so could keep its testimony. But an incarnation that was never
fenced may have witnessed a fence before the disk was rolled back. The model finds that, and keeps it among the weaker rules.
