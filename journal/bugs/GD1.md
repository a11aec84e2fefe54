# GD1: a feed with previous values expired behind what it had set aside

**Found by** a model acting as a tester, in the fix of [GF1](GF1.md), before it was released.

**How it showed.** A store died with enough changes to fill what a feed may set aside. A transaction elsewhere then committed, and when the store came back after a window the feed expired.

**Cause.** Retention waited only for the oldest change that was set aside. The transaction's was older, and lay unread in the feed.

**Fix.** The question that makes retention wait starts no later than the feed's own resolved timestamp.

**Test.** `TestAQuestionStaysWithADeadStoreWhileOtherChangesAreLeftOut`.

**Cost.** Stores keep history from that timestamp until the dead one is back, or `--max-wait` has passed.
