# Status said "Healthy." beside an expired subscription

**Found by** a model acting as tester, which had only the manual.

**How it showed.** A sink had exited with "expired". Only an alert and `quarry subscription list` told.

**Cause.** Status listed subscriptions only when the retention point was old, and one that has expired no longer holds that back.

**Fix.** Status and the dashboard count the expired ones as a problem. Listing all 20,000 would take 80 calls, so the request for a list got `only_expired`. A tenant is told only of its own.

**Test.** The end of the test in `test/feeds/maxhold_test.go`, and `TestATenantIsToldOfJustThoseOverdueSubscriptionsThatHaveOnlyItsKeys`.

**Cost.** One more read for each status, which walks the subscriptions. A cluster is not called healthy until such a subscription is dropped, or its time to live ends. `status --wait` is not affected.
