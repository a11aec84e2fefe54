# TD8: OP4's fix stalled a backup of the last release for 10 s

**Found by** a model acting as a tester of the fixes.

**How it showed.** The file was saved, and the command then waited out its timeout.

**Cause.** Those replicas lack `ConfirmBackup`, and an unknown method is retried.

**Fix.** That answer ends the confirmation.

**Test.** `TestUpgradeLeavesTheCommandWorkingOnTheLastRelease`.
