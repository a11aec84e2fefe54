# HK5: commands succeeded in part on a cluster of v0.7.0

**Found by** a model acting as tester, in a change that had not been released.

**How it showed.** Today's `quarry subscription create --prefix a --prefix z --diff`, aimed at a replica of v0.7.0, saved all keys from a to z with no previous values. A rule lost its quota, and `--prefer` would have been ignored.

**Cause.** I had deleted the client's checks as code for older programs. The manual forbids that pairing, but someone who upgrades directly installs the command first.

**Fix.** One check, before each of the three requests, refuses a leader from before v0.8.0. The feed server's check for consumers over HTTP is back too.
Refusing such a cluster at every connection would be simpler, but the tests of stopped upgrades fill old clusters through today's client.

**Cost.** One more call before saving a rule. **Tests.** `TestUpgradeLetsNoOlderLeaderIgnoreAPickAmongCopies` and `TestUpgradeFindsTheSeventhReleaseGivingNoWrongPreviousValue`.
