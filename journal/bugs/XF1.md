# XF1: an aborted write was delivered at its first timestamp

**Found by** a model acting as a tester, with a replica and a feed server as processes.

**How it showed.** A stamped write that `Storage` showed was moved, stamped at a later timestamp, and aborted. A subscriber got it at the first.

**Cause.** Any `Stamp` ended the doubt of [FR1](FR1.md), and only scans under way were told of the old timestamp. The key also resolved past it, so a read of history could have it too. No move was needed.

**Fix.** A write that is given a second timestamp stays in doubt, and holds its key below the first, until it is finished. That survives further moves. `Release` marks the writes that were never stamped as `Unstamped`, so their first stamp works as before. A node that drops the field gets only the longer wait.

**Second fix.** A write that is adopted with an `After` of 0 had been left out, since a stamp was promised to let its key resolve to just below it. That promise cannot be kept. Say `Storage` shows a change at 7, and the write is stamped at 9.
If the change is another's it must be given, and if it is the write's own it must not. The calls are the same until the write is finished, so the key now waits until then. A node that knows better gives an `After`, or `Unstamped`.
`TestAnyInterleaving`, and one row of the test of adopted writes, demanded the unsafe answer. They now demand the wait, of that key alone. `TestAWriteListedWithoutItsStampIsNotGivenAtIt` has both histories.
The random histories changed with this, and one reached a reader of contents at timestamp 1, on a stuck server. Its race asked rivals for timestamp 2, which a write held back. It now asks for the contents' own, as at any other timestamp. A real cluster refuses so early a start.

**Cost.** Such a key's feed waits for the write's end, and `Commit` checks its timestamp only against the first stamp. `OpenWrite` has one more field.

**Test.** `TestAWriteThatIsStampedLaterIsNotGivenAtItsFirstStamp`, in `sdk/storefeed`.
