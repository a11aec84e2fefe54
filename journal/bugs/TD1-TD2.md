# TD1, TD2: TC3's fix broke two commands on a cluster in mid-upgrade

**Found by** a model acting as a tester of the fixes.

**How it showed.** Below cluster version 5, `subscription create` saved over an existing name, and `retention --max-wait` was refused.

**Cause.** The fix replaced each command's read by a field that older clusters ignore.

**Fix.** The client reads first again, and also sends the guard.

**Test.** `TestUpgradeLeavesTheCommandWorkingOnTheLastRelease`.

**What failed, and wrong guesses.** An upgrade step that says to replace the command last looked enough, but the command is the same file as the replica.
