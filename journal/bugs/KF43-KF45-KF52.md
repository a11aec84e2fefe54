# KF43, KF45, KF52: the feed server's tests lost limits

**Found by** a model that read the project's records. Another, which had not changed the tests, ran their earlier forms, under `-race`.

**Runs.** The whole package ran once with a minute for each test and the usual timeouts, on two cores beside four spinning processes and other tests. 120 passed, and three failed.

| Test | Cause |
|---|---|
| `TestTwentyThousandSubscriptionsShareAConnection`, `TestPromisesHoldWhileKeysChangeHands` | The minute ran out, as the one was reading and the other was still making its 900 writes |
| `TestSubscribersLeaveAServerThatFallsBehind` | The test stalls a server on purpose, which rightly gave way after 750 ms |

No other test failed because a server gave way or sent a subscriber off. So the limits stay as they are.
The simulated hosts' tests passed with their minute on two cores beside two spinning processes. On a tenth of a core they ran out of it.

**KF43.** The retry had hidden [FR3](FR3.md), and is gone. `TestOverlappingProxiesRepeatNothing` passed 3 of 3 on one core beside four spinning processes.

**KF52.** `TestHistoryIsNotReadPastAnOpenWrite` passed that run with its earlier assertion put back, so its one failure was not reproduced. The present form stays: it refuses a status of 0, and checks again at the end.
