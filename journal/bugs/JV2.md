# JV2: an heir was asked for 256 late reports at a time

**Found by** a model acting as a tester, with real servers, after runs on a fleet.

**How it showed.** With 4,000 late reports of one heir, the feed went on after 4.3 to 5.4 s.

**Cause.** One list of 256 ranges held both the keys that a store was refused and those that it had lost. Past that the store listed all that it owned, and the listing forgot which reports were owed.

**Fix.** Keys that wait are all remembered, within 8 MiB for each store. Only lost keys stay in the short list, since a deposed store seldom ticks again. A listing keeps what is owed.
A rival that leaves some keys now has only those asked for at once: otherwise each move would have had a deposed store read all that it still claims.

**Result.** 0.2 s, in one run.

**Test.** `TestAnHeirIsAskedForAllItsLateReportsAtItsNextTick`, in `internal/feed/frontier`.

**Cost.** All waiting keys are read and looked up at each tick, where 256 were.

**What failed.** Counting the waiting keys among the wanted ones. An overflow then began a listing at once, which overflowed again with no tick in between.
