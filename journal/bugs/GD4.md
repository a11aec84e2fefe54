# GD4: a feed with previous values expires behind a question that waits (open)

**Found by** a model acting as a tester. It has no case here yet.

**Cause.** A server of v0.8.0, or one that gathers for its client, leaves nothing out. The first question then waits for the dead store, and retention waits only for its oldest change. As in [GD1](GD1.md), an older one can lie unread in the feed.

**To try.** Begin every question no later than the feed's own resolved timestamp. That was not done, for want of time to test it.
