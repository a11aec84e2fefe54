# JF4: a stuck prefix starved the others

**Found by** a model acting as a tester, with real servers.

**How it showed.** One prefix had an open transaction and steady writes, and the subscriber took 100 ms a batch. No change to the other prefix came in 20 s.

**Cause.** The range that was least resolved was always read first, and had a message at every call. The pieces of one range were ordered likewise.

**Fix.** They are ordered by how far they have been read, whether in changes or in resolved timestamps. Taking turns would have let one range run far ahead of another that is catching up, and the subscriber hold all of that.

**Cost.** A range that is catching up can lead another by one of its windows of history.

**Test.** `TestAStuckKeyStarvesNoOtherRangeOrShard`.
