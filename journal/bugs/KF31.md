# KF31: subscribers took 71 s to catch up with a hot range that kept moving (open)

**Found by** [runs of the simulator](../independent-check.md), under faults and short of cores.

**Cause.** Unknown. It may be [KF11](KF11.md).

**Not fixed.** No fix was tried, and the run was not repeated. There is no case.
