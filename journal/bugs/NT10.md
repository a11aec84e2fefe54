# NT10: a distant gateway never learned of a revocation

**Found by** a model acting as a tester, in [NT2](NT2.md)'s fix. No release had it.

**How it showed.** A gateway 400 ms from the replicas went on serving a revoked certificate.

**Cause.** That fix had a gateway read the list only on a new connection, whose handshakes used up the time for the call.

**Fix.** It reads on its link, as before, and makes a connection only if that fails.

**Test.** `TestAGatewayReadsRevocationsOnTheLinkThatItHas`.

**Cost.** None. Without a majority, a replica that is over about half a second away still cannot be asked.
