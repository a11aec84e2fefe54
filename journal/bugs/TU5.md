# TU5: an import stayed on slow links, if both of its shard's servers had them

**Found by** a model acting as a tester of the fix for [KB16](KB16.md).

**How it showed.** Of four feed servers, a shard's holder and standby sent 50 KB a second. Another, which reached every store, fell behind without end.

**Cause.** An import left a slow server only for a prompt one.

**Fix.** If there is none, the server captures the shard itself, as it does when both refuse. It lets go a minute after one of the links was last slow.

**Test.** `TestKeysAreCapturedIfTheLinksFromBothTheirServersAreSlow` in internal/feed/server.
