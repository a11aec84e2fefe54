# JT8: a revoked feed server handed its refusal to its subscribers

**Found by** a model acting as a tester, with the unchanged programs of v0.8.0.

**How it showed.** Revoking two of four feed servers ended 9 to 17 of 24 subscribers for good, and up to half of the sinks, with `ErrDenied`.

**Cause.** The server's fatal error was the cause of its context, which each connection sent as its last word. A refusal by a replica, a store or a peer could also reach a subscriber through a question, a scan or a proxy.

**Fix.** No listener's handlers see why their context ended. What a feed server tells a caller that it has let in is never a revocation, but `Unavailable`.

**Test.** `TestSubscribersOutliveTheRevocationOfTheirFeedServers`.

**Cost.** None.
