# KN17: one dead store held up the whole of a feed with previous values

**Found by** a model reading the project's records.

**Cause.** Answers come in key order, and the feed was not read until all had come.

**Fix.** A server [leaves out](../delivery/waiting-holds-nothing.md#a-dead-store-within-a-feed) what it cannot get, and the client sets those keys aside.

**Tests.** `TestAFeedWithPreviousValuesGoesOnBesideItsDeadStore` and `TestAQuestionMayLeaveOutJustTheKeysOfADeadStoreAndThoseWithAnOpenWrite`.

**Limit.** What is set aside is bounded, at 8 MiB or 32,768 changes in Go and 256 KiB in a hosted stream. Past that the whole feed waits, as one does that catches up through a dead store's long backlog. It also waits for a store that ticks while its reads hang.

**Cost.** A subscriber may hold twice as much.
