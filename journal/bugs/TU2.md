# TU2: a link that was only a little too slow was kept

**Found by** a model acting as a tester of the fix for [KB16](KB16.md).

**How it showed.** A relay's links carried 8 MB a second, where its peers needed 12. Their feeds stood still for 40 s, though they reached every store at full speed. At 2 MB a second the relay was passed over.

**Cause.** A relay's queue is bounded, so above some megabytes a second an echo always comes within 3 s. The rest of the backlog is in the stores' rings.

**Fix.** An echo says whether the queue has overflowed since the last. While each does, and the reader spends most of its time waiting, its waits add up. In the same case the lag peaks at 6 s, and is then 0.1 s.
A server's link to its own relay is no longer probed.

**Cost.** A catch-up that fills a link for 3 s also has its relay passed over for a minute.

**Tests.** `TestOnlyWaitingForAnEchoMakesALinkSlow` and `TestAnEchoSaysWhetherTheQueueHasOverflowedSinceTheLast` in internal/feed/relay.
