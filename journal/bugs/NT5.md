# NT5: a tenant's denied calls were logged as begun, with no end

**Found by** a model acting as a tester, which tried to break that day's fixes. No release had those.

**How it showed.** Twenty creations of another's range left twenty lines like those of a replica that died.

**Cause.** The first line preceded the check of the limits, and a denial had no last line.

**Fix.** A creation that is bound to be refused has no first line, and any call that has one has a last.

**Test.** `TestATenantsCallsThatAreBoundToFailAreNotLoggedAsBegun`.

**Cost.** None. A tenant can still write lines as fast as it can create and drop subscriptions.
