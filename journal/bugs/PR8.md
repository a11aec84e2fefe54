# PR8: a backup gave up during an election

**Found by** a model acting as a tester, on the programs of 94ca7c1.

**How it showed.** With the leader frozen, `quarry backup` failed after 0.4 s with "knows of no leader".

**Cause.** It chose a replica once, and opened one stream.

**Fix.** It goes through the client's usual retries until the first byte arrives. After that the writer has been written to, so a failure is final.

**Test.** `TestABackupIsTriedAgainUntilItsFirstByte`.
