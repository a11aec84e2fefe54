# UN1: a reset stopped reads of contents and history

**Found by** a model acting as a tester.

**How it showed.** After `quarry reset-range --all`, a subscriber that was reading contents or history got nothing until the owners' next heartbeats. Live subscribers went on.

**Cause.** The reader found stores only in the map, and waited at any gap.

**Fix.** At a gap it asks every store to list what it owns there, and reads the keys that exactly one has. A reset often follows a wrong claim, and a wrong owner's
empty history would be a gap in the feed. So keys that two stores list are not read, nor any while a store does not answer. Those wait for the map, as before.

**Cost.** A scan of every store for each fetch that begins in a gap, one survey at a time on a server. A read of keys that nobody owns asks again every 2 s, and a
silent store delays its next look at the map by up to 2 s. Reads that may skip keys make no survey.

**Tests.** `TestAGapInTheMapIsReadFromTheStoresThatOwnIt` and `TestAGapIsNotReadFromAStoreThatMayOwnItWrongly` in internal/feed/capture.

**Not chosen.** The frontier knows who owns keys at no cost, but only the keys that its server captures, and a server reads the past of any.
