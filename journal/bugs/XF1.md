# XF1: an aborted write was delivered at its first timestamp

**Found by** a model acting as a tester, with a replica and a feed server as processes.

**How it showed.** A stamped write that `Storage` showed was moved, stamped at a later timestamp, and aborted. A subscriber got it at the first.

**Cause.** Any `Stamp` ended the doubt of [FR1](FR1.md), and only scans under way were told of the old timestamp. The key also resolved past it, so a read of history could have it too. No move was needed.

**Fix.** A write that is given a second timestamp stays in doubt, and holds its key below the first, until it is finished. That survives further moves. `Release` marks the writes that were never stamped as `Unstamped`, so their first stamp works as before. A node that drops the field gets only the longer wait.

**Still open.** A write that is adopted with an `After` of 0 has no known first timestamp (`test/known/feeds`). Keeping those in doubt too was tried. Their keys then resolve nothing until they finish, and `TestAnyInterleaving` fails, since a stamp is promised to let a key resolve to just below it.

**Cost.** Such a key's feed waits for the write's end, and `Commit` checks its timestamp only against the first stamp. `OpenWrite` has one more field.

**Test.** `TestAWriteThatIsStampedLaterIsNotGivenAtItsFirstStamp`, in `sdk/storefeed`.
