# KF16: nothing refuses subscribers for want of cores (open)

**Found by** runs of the simulator ([wide crowds](../delivery/wide-crowds.md)): 5,000 subscribers under TLS, on 8 cores, waited 10 s.

**Cause.** A feed server admits subscribers by its memory and its descriptors alone.

**Not fixed.** No fix was tried, and the run was not repeated. There is no case, since it would assert a real latency.
