# JF2: hosted streams never left a server that was cut off

**Found by** a model acting as a tester, with real servers.

**How it showed.** Streams over HTTP, and with previous values over gRPC, got only keep-alives for the 45 s that the test waited.

**Cause.** They are fed by a Go client inside the server, which tries again for ever. Other streams check the server's health in each round.

**Fix.** A stream is ended once its server has been stuck or cut off for three checks in a row, a second apart, while the stream got no batch and no part of a value. Time in which its consumer is slow does not count.

**What failed.** The first fix ended every stream as soon as the server gave way. A server that is short of cores does that for a moment, and in one of three runs of CI a healthy consumer lost its stream in a long value. It was undone.

**Cost.** Such a stream leaves about 3 s later than a plain one.

**Tests.** `TestOnlyAStreamThatHasItselfStoodStillLeavesAServerInTrouble` and `TestAStuckServerEndsTheHostedStreamsThatStandStill`.
