# CI3: tests that a busy machine failed, untraced

`TestAFleetSlowsItsOwnServers` failed once at c21c0cb8. Its last scan had no answer for 10 s, from a bare majority whose syncs took up to 0.6 s. Twelve starved runs then passed, so it has no case.
It is not traced, and has [happened before](../checking/ci.md#the-simulators-tests-on-a-busy-machine). CI now keeps its binaries off the disk, which only makes slow syncs rarer.

Five more failed at 73a54814, on 32 cores beside 16 busy loops. The same product code had passed on an idle machine. None is traced.

| Test | What happened |
|---|---|
| `TestRecoverRefusesACopyThatIsOlderThanTheMemberFileAfterACrash` | `quarry recover` accepted the copy, at log position 2. **Trace this first:** either the member file had not yet passed the copy, or the guard has a gap |
| `TestEveryKindOfSubscriberUnderEveryFeedEvent`, under `-race` | A server stopped answering, so the map could not be checked. 20 subscribers had not caught up at the end, and lacked 2,863 changes |
| `TestNoCallOpensARestoreWhileTheOldClusterAnswers` | A restore refused the test's time floor as too early |
| `TestARestoreLearnsFromReplicatedStores`, under `-race` | The advice that the test runs still had `IDS` in place of the stores |
| `TestKF29_Control` | Its run gave no figures |

## The copy that `recover` accepted

That was the test's own race, as a model acting as tester showed by delaying each sync by 0.2 s, in 6 runs of 6. The copy was from before the folder had noted where its member file is, so `recover` found none.
The test now names the file. The gap behind it, that a missing file passed for one that agrees, is [JO2](JO2.md).

## The majority that answered nothing

In that test a follower restarts and the leader is then cut off, so elections fall just before the last scan. In the seeded simulation, [elections on slow disks](../consensus/slow-disks.md) took up to 7 s with syncs of 0.6 s, and 13 with twice that.
A leader also handed over to disks that were no quicker, which stopped reads for up to 8 s with no fault at all. Both are mended, and the worst of 40 seeds is now 5 and 7 s. That fits the failure, but its logs are gone, so it is not proved to be the cause.

## The server that stopped answering

Those are the client's words for a connection that it has given up, and do not show that a server hung. The last scan opens new connections under TLS, and has 10 s for a call.
The test passed four more runs under `-race`, on two cores beside six busy loops and others' work, in 36 to 70 s. **It is still not traced.** The subscribers that had not caught up would fit a starved load worker, which runs the scan too.
