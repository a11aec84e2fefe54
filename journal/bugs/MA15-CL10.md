# MA15, CL10: a header that claimed over 32 MiB kept its connection for good

**Found by** a model acting as a tester, on the programs of 94ca7c1.

**How it showed.** 500 clients that sent such a header and hung up left a gateway with 500 more descriptors. A replica kept them too.

**Cause.** Room was awaited for the announced length before that was checked. More than there is was never granted, and nothing read the socket meanwhile.

**Fix.** `FrameReader.Peek` checks the length. A gateway also checks the role and the op before it gives room, and passes over the body of a request that it refuses.

**Cost.** None.

**Test.** `TestAHeaderPastTheLimitEndsItsConnection`, `TestOnlyReportsTakeRoomToBeReceived`.
