# MA1: a caller with no certificate exhausted a secured replica's memory

**Found by** a model acting as a tester, on the programs of 94ca7c1.

**How it showed.** 122 connections to the HTTP port, each with 1,000 KiB of short header lines and a body that never came, took a replica to 2,380 MiB.

**Cause.** The port lets in anyone, for the probes. It kept net/http's limit of 1 MiB of headers, which parse into twenty times that, and waited for the body for ever. Nothing bounded how many such connections a gateway or a feed server held, nor how much an unfinished TLS handshake held on any port, a store's included.

**Fix.** A smaller limit for each connection is not enough, since there can be tens of thousands. Every accepted connection has an account in `accept.Lobby`, which a server's ports share. It is charged for the bytes read from its socket until its caller has shown a role, and on the HTTP port whenever no handler has its request. A full lobby closes the heavy and then the oldest: refusing the newest would let callers that stall shut everyone out. The role also chooses the HTTP server, so a caller without one has a short header, one request and 10 s.

**Cost.** The limits in docs/api.md. A connection that is closed within its handshake cannot be told why, so the server logs it. With 12,000 stalled callers, a feed server with `--memory 512MiB` peaked at 400 MiB (15 KiB of headers each) and 351 MiB (48 KiB of a handshake each), and stayed ready.

**Test.** `TestAHeaderIsLimitedByItsCallersRole`, `TestUnfinishedHeadersGiveWayToOthers`, `TestOnlyACallerWithARoleMaySendMuch`, and the lobby's own.
