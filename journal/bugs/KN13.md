# KN13: an idle subscription held history for ever on an upgraded cluster

**Found by** a model acting as a tester, with the unchanged programs of v0.8.0.

**How it showed.** By reading: one tenant's idle subscription could fill every store's disk.

**Cause.** Only new clusters got a limit on holds, so that an upgrade would expire nothing.

**Fix.** At cluster version 9 a cluster without one gets 72 hours plus the age of its oldest checkpoint. So nothing expires for three days, and status names it at least 36 hours before.

**Test.** `TestAClusterWithNoLimitGetsOneThatGivesEverySubscriptionThreeDays`.

**Cost.** The state cannot tell a limit that was lifted on purpose from one that was never set, so `--max-hold 0` must be given again.
