# JF2: hosted streams never left a server that was cut off

**Found by** a model acting as a tester, with real servers.

**How it showed.** Streams over HTTP, and with previous values over gRPC, got only keep-alives for the 45 s that the test waited.

**Cause.** They are fed by a Go client inside the server, which tries again for ever. Other streams check the server's health in each round.

**Fix.** A server that gives way ends them, within a second, with the error that the others get.

**Cost.** A server that is stuck for a moment ends streams that its client could have fed from another.

**Test.** `TestAStuckServerEndsTheStreamsThatItHosts`.
