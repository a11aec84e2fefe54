# JS4: a change of format was noticed only by a folder, or a topic with records

**Found by** a model acting as a tester, with real processes.

**How it showed.** A webhook got markers under a new ID, without what went before. Two sinks that started together wrote both formats to one topic.

**Cause.** The replicas compared only the destination's number.

**Fix.** The subscription keeps the format beside it, by the same rules: see [conditions](../subscriptions/conditions.md). Folding it into the number would have refused every sink of v0.8.0 that writes Debezium's events.

**Left.** v0.8.0 recorded no format for a webhook, so the first sink after the upgrade is believed.

**Tests.** `TestASubscriptionKeepsToOneFormat`, and `TestUpgradeKeepsASubscriptionsPlaceAndSendsNoNewContents`.
