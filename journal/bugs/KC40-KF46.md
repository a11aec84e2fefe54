# KC40, KF46: failed trials were thrown away, and a silent connection was not probed

**Found by** a model that read the project's records. Another, which had not changed the tests, ran their earlier forms, under `-race`.

**Fix.** `stalltest` is gone. The three tests of silent connections make one trial, with the same limits, counted in time in which the process ran. All ten of their cases fail once the probe is removed and a ping gets the call's whole time.
`TestMessagesLeaveInOrderWhoeverFlushes` and `TestAFloodOnManyConnectionsIsRefusedToItsStoreAlone` excuse nothing. Each passed once on one core beside four spinning processes. A stop of 10 s can fail them.

**What then showed.** On such a core, `TestASilentConnectionIsReplacedOnceANewOneIsAnswered` failed 1 of 2: a call took 11 s.

**Cause.** Found by reading, and then shown by a test of its own. A client skipped its probe if any answer had come since its ping. If the connection died between that answer and the ping's, no probe followed, and calls waited until it timed out.

**Fix.** While the ping is unanswered, the client probes once a second has passed with no other answer. The test then passed 15 of 15 on that core.

**Cost.** An overloaded replica can get a probe that it was spared, and still at most one is ordered in 10 s.

**Test.** `TestAConnectionThatGoesSilentBetweenAnAnswerAndThatOfAPingIsProbed`.
