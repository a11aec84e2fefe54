# CL1 and CL2: a long split was never answered, and was applied again for ever

**Found by** a model acting as a tester, on the programs of 94ca7c1.

**How it showed.** CL1: through a gateway, a split of 16,384 pieces was applied every few seconds, and never answered. CL2: with no gateway, so was one of 7 MiB, if the store also took timestamps.

**Cause.** The split waits its turn for some seconds, and meanwhile the client's ping was not read. A gateway stopped reading until a long request was answered. At a replica the split had used up the credit
for writes, and reading stopped at the next request for timestamps. The client took that for a failure, and sent another copy, which waited longer.

**Fix.** A gateway reads on, and holds back only the reports that must not overtake. Allocations have credit of their own. A Reporter counts a long split as several
messages, so it sends no report that a server would stop reading at.
A ping also travels behind the message's own bytes, so on a slow link the client hung up before any copy had arrived. It now allows the second for each MiB that servers do.

**Cost.** A lock for each batch at a gateway, and a copy of one that it holds. Behind a split of 2 MiB, a store's reports wait in the client, and no longer in the socket.
A connection that goes silent under a long message is replaced up to 16 s later, unless there is a better way.

**Not chosen.** Capping a message's weight: the next reports would be read and refused, and a refusal also pauses reading.

**Tests.** `TestReportsKeepTheirOrderAroundALongOneWhilePingsPass`, `TestASplitIsAnsweredThoughAPingBehindItIsLate`, `TestALongReportLeavesAllocationsAndPingsToBeRead` and `TestAReporterSendsNothingBehindASplitThatUsesUpItsCredit`.
