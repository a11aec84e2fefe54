# JC1. One of five that restarts beside two dead voters waits for a vouch

- **Found by** a model acting as tester, with real processes.
- **How it showed.** The manual of v0.8.0 said that such a replica goes on by its memo. It did not, if another had been restarted cleanly while it was down.
- **Cause.** That other one had forgotten whose memos it could support.
- **Why it stays.** Memos [prove nothing now](../consensus/running-only.md), so the wait is the rule: two running voters of five do not meet every majority. The argument of [KC18](KC18.md) applies, with both dead voters as the holders of the lost writes. One vouch ends it.
- **Tests.** `go run ./test/known JC1` shows the wait, and `TestProcessesThatCrashBesideADeadMinorityGoOnOnceVouchedFor` its end.
