# YB2: changing a subscription's parts dropped contents that were still owed

**Found by** a model acting as a tester, on the programs of 4f41b816.

**How it showed.** The manual's steps, taken during slow contents, left 172 of 200 keys unsent, and a marker followed.

**Cause.** The steps carried over the checkpoint, and nothing showed that contents were owed.

**Fix.** `subscription create --after` refuses the very checkpoint of an overlapping subscription that owes its contents, until `--contents` or `--contents=false` is given. The first case stops at that refusal.

**Cost.** One listing for each such command. Programs see `WithContents` for themselves, and are not refused.

**Test.** `TestASuccessorCannotDropContentsUnasked`.
