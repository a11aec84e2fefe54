# OT4: an observer's fast clock made live stores silent

**Found by** a model acting as a tester.

**How it showed.** With the operator's clock 4 s fast, status said that a store was silent and its feeds behind. With the leader's, the dashboard did. At a minute, `scan --silent 30s` listed every region.

**Cause.** Answers are dated by the time that the voters agree on, and were compared with the observer's own clock.

**Fix.** A replica's status gives the agreed time. Status, the dashboard's verdict, the cluster's metrics, and the commands that list regions, stores, orders and lags go by it.

**Cost.** A new field in the status. Those commands make one more call.

**The rest.** `subscription list` and `create`, the ages of the dashboard's orders and a feed server's lag metric now go by that time too. So does a start typed as "5m", which with a fast clock skipped changes. It counts back from the agreed time, and not from the timestamps, which can be ahead. Those commands make one more call. So does each scrape of a feed server, which waits for half a second at most and then uses the last answer, or its own clock if it has had none.

**Tests.** `TestNoVerdictOrAgeGoesByTheObserversClock`, `TestTypedDurationsAndSubscriptionsGoByTheClustersClock`, `TestAFeedServersLagGoesByTheClustersClock`, and `TestThirdPartyBrowserFindsTroubleAmong600Stores`, whose browser has a fast clock.
