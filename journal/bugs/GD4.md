# GD4: a feed with previous values expired behind a question that waited

**Found by** a model acting as a tester.

**How it showed.** A store died with changes unanswered, while a transaction was open elsewhere. If the subscriber's server was of v0.8.0, or gathered for it, the feed expired once the outage had lasted a window.

**Cause.** Such a server leaves nothing out. The first question then waits for the dead store, and retention waited only for its oldest change. As in [GD1](GD1.md), an older one can lie unread in the feed.
Any server waits like that for a store whose reads hang.

**Fix.** Every question starts no later than the feed's own resolved timestamp, and than all that waits to be asked about. Retention waits where a question starts, at servers of v0.8.0 too, so only the client changed.

That alone would have brought another bug, which GD1's fix already had for a dead store. Retention waits for an open transaction only until `--max-wait`, and a feed goes on beside it. Its questions would then start before the retention point, and be refused.
So a question that is refused for such an early start is asked again without it.

**Tests.** `TestRetentionWaitsForAllThatAFeedMayYetAskAbout` and `TestPreviousValuesGoOnBesideATransactionThatRetentionHasPassed`. Each fails without its half of the fix.

**Cost.** While a question waits for a store, history is kept from the feed's resolved timestamp, and not only from the question's oldest change.
