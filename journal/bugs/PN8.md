# PN8: `cordon` trusted what was reported before it began

**Found by** a model acting as a tester.

**How it showed.** Just after one peer's machine went silent, the cordon of a second said "can be stopped". The region then had no majority.

**Cause.** A peer counted as healthy until it was reported as lagging, or had missed two reports.

**Fix.** A peer counts only once its store has been heard twice since the wait began. One word may have been on its way already. A store that takes no orders need not report, so for it a new report of the region will do.

**Cost.** Each cordon waits for two reports of the other stores: half a second among a few, and at most 20 s among thousands.

**Tests.** `TestACordonWaitsForAPeerThatHasJustGoneSilent`.

**Not covered.** A peer that reaches the replicas but has just lost its leader counts until that leader reports it. Waiting for a report of every region would add a heartbeat period to each cordon, and the leader may still not have noticed.
