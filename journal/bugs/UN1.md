# UN1: a reset stopped reads of contents and history

**Found by** a model acting as a tester.

**How it showed.** After `quarry reset-range --all`, a subscriber that was reading contents or history got nothing until the owners' next heartbeats. Live subscribers went on.

**Cause.** The reader found stores only in the map, and waited at any gap.

**Fix.** At a gap it asks every store to list what it owns there, and reads the keys that exactly one has. A reset often follows a wrong claim, and a wrong owner's
empty history would be a gap in the feed. So keys that two stores list are not read. While a store does not answer, they are read only if live capture resolves them past a timestamp
taken after the survey. It does not where two stores offer them, or where the only one has been overruled, so the past is trusted exactly as far as the present is.
A server that starts while a wrong owner is alone trusts it for both, as it would once that store had reported.

**Cost.** A scan of every store for each fetch that begins in a gap, one survey at a time on a server. A read of keys that nobody owns asks again every 2 s, and a
silent store delays it by up to 2 s, once in 10 s. An open write in the subscriber's range, while a store is down, still leaves it to the map. Reads that may skip keys make no survey.

**Tests.** `TestAGapInTheMapIsReadFromTheStoresThatOwnIt` and `TestAGapIsNotReadFromAStoreThatMayOwnItWrongly` in internal/feed/capture; `TestAGapInTheMapIsReadWhileAnotherStoreIsDown` and
`TestAGapInTheMapIsNotReadFromAUsurperWhileItsOwnerIsDown` in internal/feed/server.

**Not chosen.** The first fix read nothing while any store was silent. The frontier knows who owns keys at no cost, but only the keys that its server captures, and a server reads the past of any.
