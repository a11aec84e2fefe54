# CN11: a sink that could not start ended the healthy one

**Found by** a model acting as a tester, on the programs of 528707f1.

**How it showed.** A second sink with a mistyped topic fenced the first, and exited.

**Cause.** It took the subscription over before it opened the destination.

**Fix.** It checks the destination first. While it waits, it renews the subscription by setting the same TTL, which needs no token from cluster version 7.

A webhook was at first only connected to, so a wrong path or password showed after the takeover. [XS2](XS2.md) ended that.

**Cost.** A round of requests at the start. Until the cluster is at version 7, a sink that waits to start renews nothing, and says so.

**Test.** `TestASinkThatCannotStartEndsNoOther`, `TestASinkThatWaitsToStartKeepsItsSubscription`.
