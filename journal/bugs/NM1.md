# NM1: a reset of one piece of a split leaves another with an old size

**Found by** a model acting as a tester, on the programs of 65f84684. A replica of v0.6.0 does not show it.

**How it shows.** A store with no counter repeats a split, or its client retries one whose answer was lost. One piece's keys have been reset since. A later report of another piece is acknowledged as saved, and the map then goes back to the split's size until the next report.

**Cause.** Under [the rule for resets](../ownership/after-a-reset.md) a split is asked for again whole, while the later report is judged by its own keys. Both gave the same position, so the client holds nothing back, as it does for [WR1](WR1.md).

**Fix.** The Go client has one message at a time in flight for a region with no counter, whatever positions the two give. That replaces the rule of WR1, which compared them. Other clients already must: two reports that are equal in the order of reports have to say the same.

**Cost.** A store without counters waits a round trip if it reports one region twice within that time.

**Tests.** `TestAResetOfOnePieceLeavesTheOthersReportsInOrder` and `TestAReportWithNoCounterWaitsForTheAnswerToItsRegionsLast`. One row of the latter had expected two messages in flight. `TestAReporterSendsNothingBehindASplitThatUsesUpItsCredit` now gives its pieces a counter, so that only credit holds its second message back.

## Within one message

A model acting as a tester then gave random reports to a real replica, while resetting one piece's keys again and again. The other piece kept an old size in several of 600 rounds. The split and the later report had queued behind another message, and so shared the next.

A message now ends before it would report again, with no counter and at the same epoch and term, a piece of one of its own splits. The same trial then passed 2,400 rounds. Ending it at every repeated region was rejected: reports without a counter cannot stand for one another, so a store that gave more than one a round trip would fall behind for good.

**Test.** `TestAReportWithNoCounterSharesNoMessageWithItsSplit`.
