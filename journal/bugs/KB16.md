# KB16: a relay that was slow, and not silent, was kept

**Found by** a model that read the design's records.

**How it showed.** Of two feed servers, the link from one to the other carried 50 KB a second. The other reached every store, and yet its feeds stood still behind what the slow one relayed.
With three servers, its imports stood still too.

**Cause.** A route tried another relay only after silence, and an import only after a failure.

**Fix.** A server keeps a probe going on each link, whose echo queues behind the relay's data. If it has spent 3 s *waiting* for one, the link is slow for the next minute. A slow relay is ranked last,
so the next is tried, and takes a store only by getting ahead. Imports move to the shard's other server. Both cases then pass on real processes.

Hedging on delay had been refused, because a server whose own network is full would add stores' whole streams to it. Now a backlog of its own counts for nothing, a store's new path replaces
the old one, and nothing is passed over while most links are slow.

**Cost.** Two frames of 10 bytes a second each way on a link. A relay of the last release ignores the probe, and is never taken for slow. The slow relay's stores send their events twice, if another server keeps it.
A link that stays slow is tried again each minute, and can then stall its feeds for 3 s more.

**Left.** Only the relay's connection is measured. An import is kept if its own connection is slow while that one keeps up: `TestKB16_` in test/known/capture.

**Tests.** `gauge_test.go` in internal/feed/relay, and `TestAnImportLeavesAServerWhoseLinkIsSlow` in internal/feed/server.

**The record's other parts.** A server that reaches no peer now sends away those who get no further. Past 4,096 held stretches the rest of a range waits: that bounds what a subscriber
holds, and the trouble is within its own range.
