# T13: tests of feed servers failed when a server rightly gave way

**Found by** CI, in its race step. A model found the cause.

**How it showed.** `TestANewImportDoesNotStartWhereAnotherIsHeld` lost its stream with "stuck or cut off" again, after [KB12](KB12.md) was fixed.

**Cause.** Stacks were dumped whenever a server counted its 50th idle beat, which three servers did in one run of the package. Each time a goroutine held the log's lock, or that of the
stores' stand-in, while it allocated or first touched a large buffer. With the race detector and 32 threads such runs spend over 40% of their time in the kernel, so one thread can
stand still for a second while the others run. The server was then really stuck, and did what it should. The tests demanded that it never is, which made each a test of a real latency.

**Fix.** `server.Config.StuckAfter`. The package's servers get the minute that bounds every wait, but for the one in `TestAStuckServerGivesWay`. The default is unchanged, and no flag sets it.
`readAt` no longer resumes when a server gives way, so it is as strict as it once was.

**Test.** `TestAServerGivesWayOnlyForTimeInWhichItRan`, on a simulated clock, now also checks that a server which seals never gives way. The other tests had shown that by the way.

**Wrong guesses.** That counting beats, and not the clock's time, had cured this test. That spoiling a buffer byte by byte was the slow part: it is copied in doubling runs.
