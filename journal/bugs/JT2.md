# JT2: one tenant took all the requests of an HTTP port

**Found by** a model acting as a tester, with the unchanged programs of v0.8.0.

**How it showed.** With 256 watches or slow confirms, everyone else got 429, even for `reset-range`.

**Cause.** One count served all.

**Fix.** [A share for each holder](../operating/shares.md).

**Test.** `TestNoHolderTakesAllOfAnHTTPPortsRequests`.

**Cost.** One tenant can have 128 requests at once, and any other certificate 240.
