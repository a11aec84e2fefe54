# OT4: an observer's fast clock made live stores silent

**Found by** a model acting as a tester.

**How it showed.** With the operator's clock 4 s fast, status said that a store was silent and its feeds behind. With the leader's, the dashboard did. At a minute, `scan --silent 30s` listed every region.

**Cause.** Answers are dated by the time that the voters agree on, and were compared with the observer's own clock.

**Fix.** A replica's status gives the agreed time. Status, the dashboard's verdict, the cluster's metrics, and the commands that list regions, stores, orders and lags go by it.

**Cost.** A new field in the status. Those commands make one more call.

**Tests.** `TestNoVerdictOrAgeGoesByTheObserversClock`.

**Not covered.** A feed server's own lag metric, `subscription list`, the ages that the dashboard's page works out, and times typed as "5m" still go by the local clock.
