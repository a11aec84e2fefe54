# TC1: `after` in a config file made `watch --consume` skip unread changes

**Found by** a model acting as a tester, on the programs of 94ca7c1.

**How it showed.** With `after = "5m"` in a shared file, a consumer's start moved the checkpoint past changes that nobody had read.

**Cause.** `--after` beside `--consume` becomes the checkpoint, and any source could set it.

**Fix.** There it must be typed.

**Test.** `TestOnlyATypedStartMovesACheckpoint`.
