# PL11: a redirect wrote another key

**Found by** a model acting as a tester, on the programs of 94ca7c1.

**How it showed.** A PUT of "." through another node overwrote the empty key. By the same mistake, "a//b" was written as "a/b".

**Cause.** The redirect left dots for the client to resolve, and the mux tidied paths.

**Fix.** Dots are escaped, and keys do not pass through the mux.

**Test.** `TestTheExampleNodeKeepsAKeyAsItIsNamed`.
