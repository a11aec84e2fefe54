# TD6: `consume` in a config file moved a checkpoint

**Found by** a model acting as a tester of the fixes.

**How it showed.** With `consume = true` in a file, a typed `watch --name X --after 1s` skipped unread changes.

**Cause.** TC1's fix looked only at where `--after` came from.

**Fix.** `--consume` must be typed.

**Test.** `TestOnlyATypedStartMovesACheckpoint`.
