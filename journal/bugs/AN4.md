# AN4. A reader's false position blocked vouching

- **Found by** a model acting as tester, with real processes.
- **How it showed.** With TLS, a reader named log position 2^60 and stayed connected. Each true vouch was refused, with advice to run `quarry recover`.
- **Cause.** Any role's position was believed.
- **Fix.** Only that of a caller who may report is: a store, a gateway or an administrator.
- **Cost.** With TLS, a router no longer refutes a false vouch. A store that lies can still hold one up, until it is stopped; the refusal names it.
- **Test.** `TestAReadersFalsePositionDoesNotStopVouching`.
