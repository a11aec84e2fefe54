# T4: the fix for a call that outlasted its timeout had no guard, and was incomplete

**Found by** a model that reviewed the tests: the one that came with the fix also passed without it.

**Cause.** The wait on a silent connection doubles, and the bug was that any failure doubled it. The test had no failure before its silence.

**Fix.** The new test has two connections hung up on, and then a silent one. It showed that scans and large lookups still had the bug, since they counted every connection that had ended.
They now count only those that were given up for silence.

**Test.** `TestFailuresOtherThanSilenceDoNotLengthenTheWaitOnASilentConnection`. Its gRPC half fails if failures are made to double the wait again.
