# JD3: questions for a dead store kept the subscribers' memory

**Found by** a model acting as a tester, with real servers.

**How it showed.** After 300 Go subscribers with previous values had resumed on a dead store's keys, one on a live store's got nothing, and no error.

**Cause.** An unanswered question was charged, at four times its length, to the memory that admits all subscribers.

**Fix.** By [the rule](../delivery/waiting-holds-nothing.md), questions have their own pool, and one that stands still is ended when another needs its memory. Most never wait now, since a dead store's keys are [left out](KN17.md).

**Test.** `TestACrowdThatWaitsForAStoreHoldsUpNoSubscriberToOtherKeys`, with a dead store and with one whose reads hang.

**Cost.** When that pool is full, questions are shorter and so need more round trips. A client of v0.8.0 sends its whole question again.
