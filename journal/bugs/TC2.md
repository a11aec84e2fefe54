# TC2: `watch --until` that was stopped half way exited with 0

**Found by** a model acting as a tester, on the programs of 94ca7c1.

**How it showed.** An export that got SIGTERM had 2 of 100 keys, and succeeded.

**Cause.** Every error was dropped once a signal had come.

**Fix.** With `--until`, being stopped first is a failure.

**Test.** `TestFeedCommands`.
