# JT7: a tenant's sink missed revocations

**Found by** a model acting as a tester, with the unchanged programs of v0.8.0.

**How it showed.** After a renewal without limits it never learned of one. With limits, a revoked administrator's trace went on.

**Cause.** The client decided once, by its first certificate, not to read the list, and decided by its newest not to ask. It asked only when a request began.

**Fix.** It decides each time by its newest certificate. While that is limited it asks about each caller at [the gate](../operating/revocation-gate.md), and about the other end of each open connection after each revocation.

**Test.** `TestATenantsSinkShutsOutTheRevokedBeforeAndAfterItLosesItsLimits`.

**Cost.** While no replica answers, such a sink refuses a caller that it has never asked about.
