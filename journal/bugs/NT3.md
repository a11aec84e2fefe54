# NT3: a sink that had read the list still had a shut gate

**Found by** a model acting as a tester, which tried to break that day's fixes. No release had those.

**How it showed.** Its first scrape came in an outage of the replicas, and got 503 throughout.

**Cause.** Only a registration opened the gate unasked, and a sink makes none.

**Fix.** It opens once the list has been read as far as a status says, of a replica that is up to date.

**Test.** `TestASinkThatHasReadTheRevocationsServesItsFirstCallerInAnOutage`.

**Cost.** None.

The same sink 360 ms from the replicas never opened its gate at all, since a new connection and a call had one second. They now have two.
