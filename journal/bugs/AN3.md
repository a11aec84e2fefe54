# AN3: a large lookup, or a watch, showed half of a split or merge

**Found by** a model acting as a tester.

**How it showed.** One lookup of 2,000 queries had a shrunken parent and no other half, in about one answer of seven. A watcher that resumed over 1,500 changes was given a new position with a gap that the map never had.

**Cause.** A large lookup took a new frozen state for each 32 queries. A watch took changed IDs up to one position, and read their regions at later ones.

**Fix.** A lookup, or a page of one, is one read. A watch finds up to 16,384 changed IDs and reads them in the same read. It names a new position only when nothing that it has sent is newer, so the copy is then exactly the map at that position. That holds for the first position after the whole map, too. The Go client no longer merges a part of the next state into a whole one.

**Rejected.** Keeping a frozen state while a watcher reads: a stalled one would hold memory, and in the end applying.

**Cost.** A lookup pins one state for its whole answer. A watcher that is more than 1 MiB or 16,384 changes behind gets responses that repeat its old position until it has caught up, and one that reconnects meanwhile gets those changes again. Those responses can have a part of a split.

**Tests.** `TestALargeLookupSeesNothingOfASplitThatComesWhileItIsAnswered`, `TestAWatchersCopyIsExactlyTheMapAtEachNewPosition`, `TestAPartOfTheNextStateIsNotMergedIntoAWholeOne`.

## Responses that repeat the position

An outside record that checks a watcher's copy after every response found such a part twice in 271,732 commits. The protocol said which responses are exact, but told a watcher to apply them all.

A replica cannot avoid parts. A region's present state needs all that changed around it since the watcher's position, which can be the whole map, and a response has a bound. So the watcher holds them: `map.proto` now says so, and the Go client does it for every watch that keeps a whole copy. It merges what it holds by ID, so that takes at most twice what the copy lacks. A watch with `ChangesOnly` still gets parts at once, since a cache treats a hole as a miss, and holding would only keep it stale for longer.

A flag on the response was rejected: the position already tells, on replicas of v0.7.0 too.

`TestAWatcherThatIsFarBehindSeesNoHalfOfASplit` fails without this. `TestPartsAreHeldInBoundedMemoryUntilThePositionRises` checks the bound.
