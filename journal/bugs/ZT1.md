# ZT1. A duration skipped changes as an outage began

- **Found by** a model acting as tester, with real processes.
- **How it showed.** With a clock that was 55 s fast, `quarry watch --after 60s` left out a recent write, and exited with 0.
- **Cause.** A replica that is not serving gives no time, which `ClockOffset` took for an offset of 0.
- **Fix.** It tries again until one serves, as other reads do.
- **Cost.** Without a majority it fails at its timeout.
- **Test.** `TestAReplicaThatHasJustLostItsMajorityGivesNoClockOffset`.
