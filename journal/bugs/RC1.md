# RC1: an outdated report was answered without the roles that the map held

**Found by** a model acting as a tester.

**How it showed.** Over gRPC, `held` had no learners or lagging peers.

**Cause.** The log's answer is encoded for framed clients, which get roles only if they ask. The Go client says so, but the proto did not.

**Fix.** The gRPC stream adds the roles from the map, if the region is still at that epoch and term.

**Cost.** One read of the map for each outdated report over gRPC.

**Tests.** `TestAnOutdatedReportIsToldTheRolesThatTheMapHolds`.

**Rejected.** Putting roles in the log's answer. Stores and gateways of v0.5.0 could not decode it during an upgrade.
