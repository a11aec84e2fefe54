# CL11: a call that failed at once called back on its caller's goroutine

**Found by** a model acting as a tester, on the programs of 94ca7c1.

**How it showed.** A caller that held a lock across `LookupFunc` or `SizeFunc`, and took it in the callback, hung if its context had ended.

**Cause.** Adding a call to a lane ran the callbacks of all that failed meanwhile, its own or others'. So did an invalid query.

**Fix.** Those callbacks go to the shared loop, like the rest. Such a failure now costs a wake-up.

**Test.** `TestACallThatFailsAtOnceCallsBackFromElsewhere`.
