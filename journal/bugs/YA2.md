# YA2. After a reset, an owner with no counter stayed out

- **Found by** a model acting as tester, with real processes.
- **How it showed.** An old report arrived twice after `reset-range`. The owner was then outdated for good, and lookups were stale. Another tester listed it as YC6.
- **Cause.** At counter 0, its heartbeats equal the report that the reset [revoked](../after-a-reset.md).
- **Fix.** Such a report gets in once the regions that it would replace have been silent for 30 s. Taking a changed size for a higher counter was rejected: a late copy of a wrong store's earlier heartbeat would evict the owner, and an idle owner would still stay out.
- **Cost.** The owner waits 30 s, so the tester's case, which allows one, still fails. A late wrong report gets in if the owner has been silent for that long.
- **Test.** `TestAnOwnerWithNoCounterReturnsOnceTheOldCopyFallsSilent`.
