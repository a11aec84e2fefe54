# KN11: `certs revoke` said "Revoked" of a certificate that still worked

**Found by** a model acting as a tester, with the unchanged programs of v0.8.0.

**How it showed.** The certificate came from a machine whose clock was ten minutes ahead, so it was later than the cut.

**Cause.** The command had read the certificate, and did not compare it with the cut.

**Fix.** If the certificate that it was given, or finds nearby, is later than the cut, it moves the cut past it. With `--keep` that would shut out the one to be kept, so it fails and says so.

**Test.** `TestRevokingAFolderShutsItOutThoughItsIssuersClockWasAhead`.

**Cost.** That name's new certificates work only once the clock has passed the cut, and the command says how long that is. Given only a name it cannot know, and says what to run.
