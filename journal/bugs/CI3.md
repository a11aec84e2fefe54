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
