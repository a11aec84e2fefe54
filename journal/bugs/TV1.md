# TV1: the planner dropped a live copy, and kept that of a store which had died while starting

**Found by** a model acting as a tester of the fixes.

**How it showed.** A region had four peers. One's store died, and its next process registered and died before its first report. 15 s later the planner dropped a live peer, which left two live copies of three.

**Cause.** Registering clears `takes_orders`, and the silence of a store that takes none says nothing. [PL8](PL8.md)'s fix listed the old value again only once the store was down, after 30 s.

**Fix.** It is listed again from the first missed report, by the rule that the planner has for silence, which is now in one place.

**Test.** `TestAStoreThatDiesBeforeItsFirstReportIsStillExpectedToReport`. The tester's case went by a default that has been [undone](TD10.md), so it was run again with `--peers 3`.
