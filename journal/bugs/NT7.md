# NT7: no tenant's sink ran

**Found by** a model acting as a tester, which tried to break that day's fixes. No release had those.

**How it showed.** It ended at its first save, with `the answer would show others`.

**Cause.** Subscriptions had gained a bookmark, and every field of bytes in an answer to a tenant is taken for a key. The test of a tenant's sink read its metrics and did not wait for a save.

**Fix.** Bookmarks are listed as not being keys.

**Test.** `TestATenantReadsTheMetricsOfItsOwnSink` now waits for a checkpoint.

**Cost.** None.
