# MN1: an expired certificate kept its rights on open connections

**Found by** a model acting as a tester, on the programs of 528707f1.

**How it showed.** 15 s after their certificates had ended, a subscriber got new values and an administrator reset the map.

**Cause.** Only the handshake looked at dates.

**Fix.** The watcher that closed a connection when its authority was dropped also closes it when no chain of the other end is valid any more. It runs at both ends, on every kind of connection, and for configs that follow no folder. It looks at the clock at least once a minute, since a timer misses a clock that is set.

**Cost.** A timer for each TLS connection, and nothing for each request to Quarry's ports. A forgotten renewal is an outage at once, so every process that follows its folder logs a daily warning ahead. A connection from before a renewal is closed when the old certificate ends, and dialled again. In one run with three replicas under writes, that cost no election and no call, and the slowest write took 18 ms.

**Test.** `TestAnExpiredCertificateClosesEveryKindOfConnection`, `TestExpiryIsLoggedBeforeAndAfter`.
