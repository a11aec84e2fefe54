# MN4: `quarry certs` succeeded with an expired authority

**Found by** a model acting as a tester, on the programs of 528707f1.

**How it showed.** It wrote a certificate that had already ended, and said to use it.

**Cause.** A life was cut to the authority's, even to below zero.

**Fix.** An authority outside its dates is refused before anything is written. A life that is cut short is explained.

**Cost.** None.

**Test.** `TestCertsSaysThatItsAuthorityEndsAndFailsOnceItHas`.
