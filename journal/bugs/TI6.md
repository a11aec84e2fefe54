# TI6: registering again after a forced recovery let a client's timestamps go back

**Found by** a model acting as a tester of the fixes.

**How it showed.** They fell by almost nine minutes.

**Cause.** Only a resume carried the highest numbers that the client had been given, and it is skipped for a store that has registered since.

**Fix.** Every registration carries them.

**Test.** `TestAStoreThatRegistersAgainAfterAForcedRecoveryGetsNoEarlierTimestamp`.
