# `TestTrials` failed now and then on a busy machine

**Found by** a model running the suite: a lookup took 1.1 to 3 s, against a limit of 1 s.

**Cause.** The test's own process stood still. It was run with its package on two busy cores, beside four probes. In the three slow calls, of 1.0, 1.1 and 3.4 s,
a goroutine that only sleeps for 5 ms was late by 1.0, 1.0 and 1.9 s, and a client that used no gateway was held up too. In over a hundred runs without the package's
floods, no call after the first took 150 ms.

**Fix.** It runs before the parallel tests, with the same limits. That adds 8 s to the package.

**Wrong guesses.** A call that bounces between ways waits 160, 320 and 640 ms, which fits the first failures, but no path leads back to a silent gateway. Nor is it the
lone replica's disk: with each sync delayed by 1.5 s, lookups took no longer.
