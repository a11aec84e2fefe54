# JT11: a tenant was not told of its overdue subscription

**Found by** a model acting as a tester, with the unchanged programs of v0.8.0.

**How it showed.** With two prefixes, its status and dashboard said "Healthy" until the history was gone.

**Cause.** The range that spans its prefixes was tested, in place of its keys.

**Fix.** Its keys are.

**Test.** `TestATenantIsToldOfJustThoseOverdueSubscriptionsThatHaveOnlyItsKeys`.

**Cost.** None.
