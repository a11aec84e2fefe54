# A feed that waited for a store was blamed on its subscriber, beside "Healthy"

**Found by** a model, while it fixed [JF2](JF2.md).

**How it showed.** While a store ticked and its reads hung, a feed with previous values stood still. `quarry lag` said "not reading fast enough", and "reading the contents" of its question. `quarry status` said "Healthy".

**Cause.** The status looked only at how far a server had resolved, and such a feed is not read while it waits for an answer.

**Fix.** A subscriber that has waited 4 s for a page from the stores is "waiting for a store to read its keys", and so is the feed that a waiting question belongs to. Those are listed first, and the status names their server.

**Test.** `TestStatusAndLagBlameTheStoreThatKeepsAFeedWaiting`.

**Limit.** A feed that comes from another server than its question is still said not to read, beside the question's true row.
