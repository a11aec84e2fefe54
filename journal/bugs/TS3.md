# TS3: the new `force-recover` went ahead on a replica of the earlier release

**Found by** a model acting as a tester of the operator's tools.

**How it showed.** Half-way through an upgrade, the command was given a replica that still ran 94ca7c1. That made the old, unmarked fork ([CO1](CO1-CO2-CO6-OP13-LE7.md)), and the command printed the new promise.
The absent replica then served the lost history for good.

**Cause.** Only a new replica checks the others' releases. Nothing checked the one that is asked.

**Fix.** `Client.ForceRecover` reads that replica's status first, and refuses below cluster version 5. The old command against an old replica is as it was.

**Test.** `TestUpgradeComesBeforeAForcedRecovery`.
