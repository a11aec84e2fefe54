# YB1: all subscriptions of v0.6.0 with one range had one identity

**Found by** a model acting as a tester, on the programs of 4f41b816.

**How it showed.** Two upgraded clusters fed one topic under one name. The second sink took the first's marker for its own, and never sent 50 of 50 changes. A webhook got one `Quarry-Subscription-Id` from two subscriptions.

**Cause.** A subscription from before cluster version 7 has ID 0, and a source was its ID and range.

**Fix.** The name, and the cluster's ID from before any restore, stand in for a missing ID. With [YB7](YB7.md) this was the third bug in [SK3](SK3.md)'s place, so the rule changed: a sink skips to a marker only if an ID shows that to be its own, or the operator says so with `--after`.

**Rejected.** Giving old subscriptions an ID at version 7. Their identity would change under running sinks and their readers.

**Cost.** After a restore, such a subscription's first sink is refused without the manual's `--after`.

**Test.** `TestSubscriptionsWithNoIDAreToldApart`.
