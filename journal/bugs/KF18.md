# KF18: a sink outlived SIGTERM while the replicas were down

**Found by** a model acting as a tester, once.

**How it showed.** It took 20 s to exit.

**Cause.** A feed's last save is tried for the client's whole timeout. A sink's has no checkpoint in it.

**Fix.** The command closes its client a second after the signal. The overruns of the Kafka benchmarks, which were listed with this, were not looked into.

**Cost.** None.

**Test.** `TestASinkStopsThoughTheReplicasAreDown`.
