# KC17: a follower restarted in a surge does not serve

**Found by** a model reading the project's records, and shown by one acting as tester.

**How it shows.** A follower that runs a quarter of the time is restarted while reports come as fast as the leader takes them. It does not serve in 20 s.

**Cause.** It waits for its backlog to end, and nothing slows the leader.

**Fix.** A member that replays tells the leader its speed, and the leader adds to the log at half of that. It always keeps an eighth of its time for applying, and stops yielding if the member stops. A member that already serves is never yielded to.

| Option | Why not |
|---|---|
| Serve before the backlog has ended | Its reads would time out, and a rolling restart would go on to the next |
| Send a newer snapshot | The backlog that grows while that loads is again never worked off |
| The leader rests half of the time | A follower of half its speed gains nothing |
| Yield to any follower that lags | One slow server would slow the cluster for good |

**Cost.** A load above both limits waits during a replay, by up to 0.5 s at a time. By the figures for applying, the rated load is below the eighth, and ten times it may be above the half. Neither was timed. Each batch that is applied reads the clock twice.

**Tests.** `TestAFollowerThatRestartsInASurgeServesBeforeItEnds`, `TestALeaderDoesNotYieldToAFollowerWhoseReplayHangs`. The tester's run of 1.5 million regions at full load, for 150 s under faults, failed before and passed after.

**Left.** A replay in a surge takes twice as long as in quiet, and a follower with under an eighth of the leader's speed still gains nothing.
In `TestKC17_SometimesARestartedFollowerServesInASurge`, in test/known/core, the follower now gains 200 entries a second, but in one run began 4,000 behind and missed the case's 20 s.

**At ten times the load** the yielding can hold up every store. In one of two runs of `bench/tenfold/restart.json`, two windows had a p99 of 2.0 and 1.5 s, from about 7 s after the restart, with 2 core-seconds stolen.
Proposals waited up to 1.4 s while every other stage was quick, so I take it that the follower replayed under twice the load. That speed was not recorded. v0.7.0 has the same rule, and did not show it in its one run.

**So a leader now yields only in a true surge:** after a second in which it applied for two thirds of the time, and the member replayed under four thirds of what was added. It then goes on until the member serves.
`TestALeaderYieldsNothingUnlessItIsSaturatedAndTheFollowerLosesGround` has three loads, of which the old rule let through 71%, 33% and 73%.

| Option | Why not |
|---|---|
| Delete the yielding | A follower as quick as a saturated leader would wait out the surge, and a rolling restart with it |
| Yield only while the member loses ground | Yielding makes it gain, which ends the yielding: it would stand still |
| Begin whenever the member loses ground | One starved follower would take the heartbeats of a leader with room, and then fall behind again |
| Add to the log at seven eighths of the member's speed | A replay in a surge would take eight times as long as in quiet |

**What that costs.** A leader that is held by something other than applying no longer yields. On a starved machine the case failed under both rules, twice each, and its follower had applied about 2,000 entries after 20 s, against 3,500 and 4,100 before.
`restart.json` was not run with the new rule.
A tester, which is a model, found that no test shows that a surge ends: with that clause removed, the tests pass.
`TestASurgeEndsWithTheReplayThatBeganIt` now does.

## Why the rest stays

The case's follower runs a quarter of the time, and lacks about 4 s of a saturated leader's work. So it needs up to 16 s of the case's 20 even if the leader stops altogether, and no rule for yielding passes it reliably.
Only skipping the backlog would: the leader would write a snapshot on request, and the follower would load it in place of entries that it already holds. Raft has no such step, since it ignores a snapshot that the log covers.
That was not built. It would add a second way for a replica's state to move, past changes of membership, for a follower that would fall behind again as soon as it served.
