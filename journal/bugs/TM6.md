# TM6: copies of declined moves took no room

**Found by** a model acting as a tester.

**How it showed.** A leader added a peer, which copied, and then declined the transfer. With reports 6.6 s apart, three plans in a row granted the same room, and a store of 1,000 MiB held 2,700.

**Cause.** The fix in [PL13](PL13.md) took the room only where the map ended an order. A decline, a cancellation, a drain, a removal and a restore ended one elsewhere.

**Fix.** One rule for this, PL13 and [TG7](TG7.md): a copy counts from when it is ordered until its store's second report after the order has ended. Every order ends in one function, which takes the room.
The present step counts too, since it may have copied without the map showing that. The counts are in the snapshot. A copy that was never made can so delay moves to a nearly full store for two reports.

**Test.** `TestACopyTakesRoomForTwoReportsWhateverEndsItsOrder`, `TestACopyTakesRoomThoughTheMapNeverShowedIt`.

**What failed, and wrong guesses.** The test of PL13 expected the room back after one report. It went on passing after TG7's fix only because it reloaded a snapshot, which lost the counts.
