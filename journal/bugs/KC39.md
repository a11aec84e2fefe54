# KC39: a replica had to answer after only some cuts

**Found by** a model that read the project's records. Another, which had not changed the tests, ran their earlier forms, under `-race`.

**Runs.** With one cut it passed once, on two cores beside load. But `quarry status` waits a second by its own clock, which a stall can use up.

**Fix.** `TestAReplicaThatIsCutOffSaysSoAtOnce` cuts once. The first answer must come within 40 steps of 25 ms, each with a round trip to that replica, so a stall costs one step.
A replica that was made to answer 1.1 s late fails it. It passed 2 of 2 on one core beside three spinning processes.
