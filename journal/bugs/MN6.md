# MN6: a sink opened an HTTP port that nobody could verify

**Found by** a model acting as a tester, on the programs of 528707f1.

**How it showed.** With a certificate without hosts, a working sink was down to Prometheus.

**Cause.** Only the other servers checked that their certificates can listen, and the help left sinks out.

**Fix.** `--http` refuses such a certificate, and names `--hosts`. A sink's failed handshakes now also go to its own log, in its format.

**Cost.** Such a sink no longer starts.

**Test.** `TestASinkRefusesAPortThatItsCertificateCannotServe`.
