# SV2: a store's HTTP port locked out a caller that had renewed

**Found by** a model acting as a tester, on the programs of e305841f.

**How it showed.** A caller kept one connection to a store busy. From its old certificate's end every request got 403, though it had renewed in time.

**Cause.** `storehttp.Guard` refused the request and kept the connection. A new certificate is shown only on a new one. Quarry's own ports close the connection, and `Guard` is the only check that runs for each request.

**Fix.** The refusal closes the connection, in HTTP/1.1 and HTTP/2, and says to connect again. One request fails, as one can on any other port.

**Rejected.** A redirect to the same URL, which Go's client would follow on a new connection. Other clients take it for success, or drop the body.

**Test.** `TestAStoreServesABusyCallerThatRenewedInTime`.
