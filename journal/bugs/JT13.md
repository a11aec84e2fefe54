# JT13: a slip in a URI gave more keys

**Found by** a model acting as a tester, with the unchanged programs of v0.8.0.

**How it showed.** `quarry://limited-subscriber?prefix=org#acme/` read all of `org`.

**Cause.** The fragment was passed over. So were a `#` or `&` at the end, a path, a user, and on a role without limits a misspelt parameter such as `?Prefix=a`, which gave every key.

**Fix.** A URI of a role with any part that would be passed over gives no role. A `#` at the end is looked for in the certificate's own bytes, since parsing drops it.

**Test.** `TestLimitsComeBackFromACertificateOrGiveItNoRole` and `TestAPrefixThatEndsInAHashIsNotCutShort`.

**Cost.** Such a certificate from one's own authority must be issued again. `quarry certs` never made one.
