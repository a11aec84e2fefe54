# JF2: hosted streams never left a server that was cut off

**Open: the fix below was undone.**

**Found by** a model acting as a tester, with real servers.

**How it showed.** Streams over HTTP, and with previous values over gRPC, got only keep-alives for the 45 s that the test waited.

**Cause.** They are fed by a Go client inside the server, which tries again for ever. Other streams check the server's health in each round.

**Fix.** A server that gives way ends them, within a second, with the error that the others get.

**Cost.** A server that is stuck for a moment ends streams that its client could have fed from another.

**Test.** `TestAStuckServerEndsTheStreamsThatItHosts`.

**Undone.** In one of three whole runs of CI with the fix, the healthy consumer of `TestConsumersThatReadNothingHoldUpNoOther` lost its stream in a long value. By reading, that is the cost above: a server that is short of cores gives way for a moment. It was not reproduced.
The fix and its test are in [a patch](../../experiments/waits/end-hosted-streams.patch). To try next: end a stream only once it has itself stood still.
