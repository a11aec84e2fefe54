# KF17: a slow gRPC reader of much history got no resolved timestamp for 70 s (open)

**Found by** a model acting as a tester. [Its record](merged-feeds.md) has the likely cause, which was never traced.

**Not fixed.** No fix was tried, and the run was not repeated. There is no case.
