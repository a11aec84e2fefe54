# OP2, OP15, TB5: a dropped authority closed only some connections

**Found by** models acting as testers, on the programs of 94ca7c1.

**How it showed.** After a move to a new authority, a store that was shut out went on writing to every subscriber (OP2), and a reader that was shut out kept its HTTP watch (OP15). A store that shared its port never took up its new certificate, so its feeds stopped, and it went on trusting the old authority (TB5).

**Cause.** Only the main port's listener gave its connections to `OnDistrust`. Diallers did not. The HTTP port had a listener of its own, which looked only when a request began. A listener outside the project saw only the first credentials.

**Fix.** Every handshake ends in `security.OnDistrust`: both kinds of dial, and `security.Accept`. The HTTP port now accepts through the same listener as the main port, and its own TLS code is gone. `Follow` sets `GetConfigForClient`, which also notes the config of each handshake, so that `ServeTLS` finds it from the state alone.

**Cost.** A listener that is given a `Clone` of `Follow`'s result uses the original's settings, since crypto/tls does not show the callback which config it serves. A followed config resumes no sessions.

**Test.** `TestADroppedAuthorityClosesEveryKindOfConnection`, for each kind of connection and each end.

**What was rejected.** `GetCertificate` is not called for a caller that dials an IP address, and has no counterpart for authorities. Finding the config by the authority's bytes confuses two folders that one process follows.
