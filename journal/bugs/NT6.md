# NT6: one tenant took all of a feed server's descriptors through its HTTP port

**Found by** a model acting as a tester, which tried to break that day's fixes.

**How it showed.** Requests for a long path that is redirected, with a body that never came, took 2,048 of 2,048. Another tenant's watch failed.

**Cause.** Any request with a role left the lobby, and only some routes were bounded after that.

**Fix.** With TLS, 512 requests may be outside the lobby at once, by [shares](../operating/shares.md).

**Test.** `TestATenantsUnfinishedRequestsHaveOnlyAShareOfAnHTTPPortsConnections`.

**Cost.** A tenant has 256 requests of any kind at once.
