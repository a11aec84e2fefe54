# TC14: just after `init`, `member move` asked for an upgrade

**Found by** a model acting as a tester, on the programs of 94ca7c1.

**How it showed.** For about a second, a new cluster refused a move with "upgrade every replica first".

**Cause.** It read the version that the log had reached, which is 1 until the first write.

**Fix.** The version that every member knows counts too, as it does for other commands. It costs nothing.

**Test.** `TestAReplicaCanMoveBeforeAnythingIsWritten`.

**What failed, and wrong guesses.** Nothing.
