# MN3: the expiry metric ignored the rest of the chain

**Found by** a model acting as a tester, on the programs of 528707f1.

**How it showed.** It gave 365 days when an intermediate had one left.

**Cause.** It read only the holder's own certificate.

**Fix.** It gives the first end on the longest-lasting chain to an authority of the folder.

**Cost.** A scrape checks the chain's signatures.

**Test.** `TestTheExpiryMetricCoversTheWholeChain`.
