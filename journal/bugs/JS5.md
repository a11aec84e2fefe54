# JS5: another subscriber consumed a sink's subscription before its first checkpoint

**Found by** a model acting as a tester, with real processes.

**How it showed.** The Python example, or a Go worker, took the contents in a sink's first 10 s. The sink went on, and its folder had markers and lacked 21 of 22 keys.

**Cause.** A sink gave its destination only with a raised checkpoint, and the replicas noted another subscriber only if there was a destination.

**Fix.** A sink gives it as it resumes or joins, and whoever consumes without one binds the subscription too: see [conditions](../subscriptions/conditions.md).

**Cost.** A first sink needs `--after` if another subscriber has consumed the subscription before it.

**Tests.** `TestASinkThatHasSavedNothingIsRefusedAfterAnotherSubscriber`, `TestADestinationAndFormatAreBoundBeforeAnythingIsConsumed` and `TestWhoeverConsumesFirstBindsASubscription`.
