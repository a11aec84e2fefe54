# KB12: a feed server gave way although nothing was wrong with it

**Found by** a test, under the race detector. A model found the cause.

**How it showed.** `TestANewImportDoesNotStartWhereAnotherIsHeld` lost its stream with "stuck or cut off", and was taken out of the parallel tests.

**Cause.** A server counted as stuck after 750 ms by the clock without a seal. With the package's tests all running at once on four cores, and the beat timed, the goroutine that seals
was up to 2.5 s late in waking, or waited as long for a lock whose holder had no core. So a server that was only busy, or had been paused, sent all its subscribers
to the others, which is how an overload spreads. The silence of stores and peers was measured in the same way.

**Fix.** Both are counted in beats, by a goroutine that queues for a core before each. A server that is stuck and otherwise idle still gives way after 750 ms.
In the same overload, no test was then told that a server gave way, in two runs.

**Cost.** A server that is both stuck and short of cores gives way later. Its subscribers leave by themselves if it falls silent.

**Test.** `TestAServerGivesWayOnlyForTimeInWhichItRan`. The first test is parallel again. It wrote 300 MiB to overflow the default log, which beside other tests takes over its minute under the race
detector. It now overflows a log of 32 MiB, and checks that it has. It failed once more, for [another cause](T13.md).

**Wrong guesses.** That the test was slow, and that other packages were to blame. Silent peers could not have been the cause: that test's servers follow no store.
