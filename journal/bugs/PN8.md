# PN8: `cordon` trusted what was reported before it began

**Found by** a model acting as a tester.

**How it showed.** Just after one peer's machine went silent, the cordon of a second said "can be stopped". The region then had no majority.

**Cause.** A peer counted as healthy until it was reported as lagging, or had missed two reports.

**Fix.** A peer counts only once its store has been heard twice since the wait began. One word may have been on its way already. A store that takes no orders need not report, so for it a new report of the region will do.

**Cost.** Each cordon waits for two reports of the other stores: half a second among a few, and at most 20 s among thousands.

**Tests.** `TestACordonWaitsForAPeerThatHasJustGoneSilent`.

## A peer that has lost only its leader

It still reaches the replicas, so it counted until that leader reported it. A cordon now counts nothing from its first 2 s, in which a leader must notice, and then needs a new report of each region.
That adds up to a heartbeat to each cordon: a test that reboots nine stores takes 112 s. Waiting only for the leader's store to speak would be quicker, but stores need not report a lagging peer before the next heartbeat.
A report that was over 2 s on its way can still mislead. `TestACordonWaitsForALeadersWordOnAPeerThatHasJustLostIt` shows the rule.
