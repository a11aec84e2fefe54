# KC43, KF49, KF50: the simulator's tests were given more room

**Found by** a model that read the project's records. Another, which had not changed the tests, ran their earlier forms, under `-race`.

**Runs.** The earlier forms of the tests of a surge, a slow server, the abusers and a host that is too slow each passed once, on two cores beside four spinning processes.
They were not put back, since a stop of a second or two fails them.

| Test | Now |
|---|---|
| A surge | `TestASurgeLastsExactlyAsLongAsItsWorkloadSays` checks both ends to the nanosecond, on a simulated clock. It fails if a surge lasts a tenth too long |
| A slow server; the abusers; a slow host | The same assertions and proportions, over a longer run or fewer writes |
| `TestEveryEventOnOneMachine` | The assertion that left it is `TestAnEventIsGivenThePauseThatItCauses` |
| `TestAStuckReaderOfThePastAndARestartAreTimed` | It again requires that reports and changes were checked, and that no host was lost. Its workload has no lookups, sizes or changes of the map |
