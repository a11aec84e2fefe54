# KF47: a wrong count was excused by trying another client

**Found by** a model that read the project's records. Runs were under `-race`.

**Cause.** A gateway counts probes with lookups, and a client that is held up rightly goes round it.

**Fix.** `TestGatewayLimits` now reads the frames on their way to the gateway. A call that is not for it fails the test at the first client that sends one. Only "a small lookup goes through it" may take another client.

**Runs.** It passed 2 of 2 on two cores beside four spinning processes. On one shared core beside three, it failed 3 of 3, later, where 130 gateways start: the replica stopped answering. A longer wait for its status did not help, and was not kept.
