# JT5: `lag` named wider subscriptions to a tenant

**Found by** a model acting as a tester, with the unchanged programs of v0.8.0.

**How it showed.** A tenant saw the name, address and progress of a subscription that had another tenant's keys too.

**Cause.** A feed server has only pieces of a subscription, and each was judged by its own range.

**Fix.** A piece is shown if its subscriber's certificate has no keys but the caller's, or if it consumes a named subscription that has none. The feed server lists those at most once a second. Its HTTP port calls it within the process, so that it sees the true caller.

**Test.** `TestLagShowsATenantNoPieceOfAWiderSubscription`.

**Cost.** A tenant no longer sees unnamed feeds of wider certificates, nor those pieces of its own unnamed gRPC feed that one server passes to another.

**Not chosen.** Each request could carry all of its subscription's ranges. Earlier clients would go on leaking, and each piece would hold up to 64 more ranges.
