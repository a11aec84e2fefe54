# JT3: a watch went on under other prefixes

**Found by** a model acting as a tester, with the unchanged programs of v0.8.0.

**How it showed.** After a renewal with one more prefix, `WatchMap` went on to new positions without that prefix's regions, and with no error or `Clear`.

**Cause.** It resumed by position alone. Neither end knew under which limits the copy had been made.

**Fix.** A digest of the caller's limits is mixed into `recovery`, which every client already keeps with its position. Under other limits it no longer matches, and the watch starts with `Clear`. That holds over gRPC and HTTP, for earlier clients, and for a position that was saved to disk.

**Test.** `TestAWatchHasTheMapOfEachCertificateThatItGoesOnUnder`.

**Cost.** A tenant's watch starts again once after the upgrade, and at each resume if its program drops `recovery`.

**Not chosen.** A check in the Go client, which would have left out the other languages and saved positions.
