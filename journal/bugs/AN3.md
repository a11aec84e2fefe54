# AN3: a large lookup, or a watch, showed half of a split or merge

**Found by** a model acting as a tester.

**How it showed.** One lookup of 2,000 queries had a shrunken parent and no other half, in about one answer of seven. A watcher that resumed over 1,500 changes was given a new position with a gap that the map never had.

**Cause.** A large lookup took a new frozen state for each 32 queries. A watch took changed IDs up to one position, and read their regions at later ones.

**Fix.** A lookup, or a page of one, is one read. A watch finds up to 16,384 changed IDs and reads them in the same read. It names a new position only when nothing that it has sent is newer, so the copy is then exactly the map at that position. That holds for the first position after the whole map, too. The Go client no longer merges a part of the next state into a whole one.

**Rejected.** Keeping a frozen state while a watcher reads: a stalled one would hold memory, and in the end applying.

**Cost.** A lookup pins one state for its whole answer. A watcher that is more than 1 MiB or 16,384 changes behind gets responses that repeat its old position until it has caught up, and one that reconnects meanwhile gets those changes again. Those responses can have a part of a split.

**Tests.** `TestALargeLookupSeesNothingOfASplitThatComesWhileItIsAnswered`, `TestAWatchersCopyIsExactlyTheMapAtEachNewPosition`, `TestAPartOfTheNextStateIsNotMergedIntoAWholeOne`.
