# JS7: a subscription with a short TTL was dropped under a running sink

**Found by** a model acting as a tester, on the programs of 53a99d6f.

**How it showed.** With `--ttl 4s` and PostgreSQL down for 40 s, the sink exited with "there is no subscription".

**Cause.** Only an open feed renewed it, and each failure closed that.

**Fix.** The sink renews it whenever it has no feed.

**Cost.** None.

**Test.** `TestASinkKeepsItsSubscriptionBetweenTwoTries`.
