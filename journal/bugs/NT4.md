# NT4: a tenant's process took a follower's outdated word on a revocation

**Found by** a model acting as a tester, which tried to break that day's fixes.

**How it showed.** With replicas 100 ms apart, 5 of 144 revoked connections to a tenant's sink were never closed.

**Cause.** It heard of a revocation from the leader, asked a follower that had yet to apply it, and did not ask again.

**Fix.** The question names the last revocation that has been heard of, and a replica that lacks that one refuses it.

**Test.** `TestATenantReadsTheMetricsOfItsOwnSink`.

**Cost.** None. Replicas of v0.8.0 pass over the number.
