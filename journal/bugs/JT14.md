# JT14: a feed server that started served revoked consumers

**Found by** a model acting as a tester, with the unchanged programs of v0.8.0.

**How it showed.** With 5,000 revoked names, a revoked certificate that retried over HTTP took its subscription from the rightful holder in 48 of 48 restarts, and got values.

**Cause.** The HTTP port served beside the server's start, and only the main port waited for the list. The replica could not tell either, since the feed server named its caller without the time of issue.

**Fix.** [The gate](../operating/revocation-gate.md) stands before every listener. A feed server also passes on when its caller's certificate was issued, and the leader checks that against its own list.

**Test.** `TestAServerThatStartsServesNobodyUntilAReplicaHasToldItOfRevocations`, and the last part of `TestEveryOperationOnEveryTransportKeepsToACertificatesKeys`.

**Cost.** A server that has reached no replica since it started answers only its probes.
