# JR1: a consumer over HTTP was replaced by its own request

**Found by** a model acting as a tester, in a checked record and then with real processes.

**How it showed.** A feed server's link to the leader stalled with a resume in it. The consumer went on elsewhere, and was fenced when the link was mended.

**Cause.** A resume replaced whatever token there was, however late it came.

**Fix.** It names the count of takeovers that its sender read: see [conditions](../subscriptions/conditions.md). A Go client reads again and repeats it. A feed server does not, since its consumer may be the one that came between, and answers 503.

**Left.** A request that reaches a server late is a new one to the replicas. It is dropped if that server has seen its connection end by the time that it has read the subscription. Only a number from the consumer could do better.

**Test.** `TestAnArrivalThatComesLateReplacesNobody`.
