# NT1: a revoked administrator founded a restored cluster through an empty replica

**Found by** a model acting as a tester, which tried to break that day's fixes. No release had those.

**How it showed.** `quarry init EMPTY RESTORED` worked, after [JT9](JT9.md)'s fix.

**Cause.** The replica that is called tells the restored one to found, with its own certificate, and had no list.

**Fix.** It first reads the restored state's revocations from that replica, and judges its caller by them. Without an answer it founds nothing.

**Test.** `TestARevokedAdministratorCannotFoundARestoredCluster`.

**Cost.** One more call in such an `init`.
