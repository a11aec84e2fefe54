# LI6, TC10: a feed server's probes failed because it could not dial itself

**Found by** models acting as testers, on the programs of 94ca7c1.

**How it showed.** `/readyz` was 503 and `/metrics` 500 on a healthy feed server: after a renewal that changed its first host name (LI6), and while its advertised address carried no traffic (TC10).

**Cause.** The HTTP port asks the server's own gRPC port. It dialled the advertised address, and expected a name from the certificate of the start.

**Fix.** It dials the address that the server listens on, as `security.Itself`, which takes the name from the certificate of each handshake.

**Test.** `TestAProcessReachesItselfAfterARenewalWithAnotherName`, `TestAFeedServerIsReadyWhileItsAdvertisedAddressIsClosed`.
