# YA1. Sound folders of v0.5.0 that had crashed were marked as damaged

- **Found by** a model acting as tester, with real processes.
- **How it showed.** After one clean restart, 200 MB of log and a crash, no replica served on this release, and `vouch` and `recover` refused.
- **Cause.** v0.5.0 keeps a seal after its start. The fix of [XC5](XC5.md) took that seal's segment, long since used again, for a lost one.
- **Fix.** A log with an entry of a later term than the seal's has gone on past it.
- **Cost.** None.
- **Test.** `TestASpentSealOfAnEarlierReleaseShowsNoDamage`.
