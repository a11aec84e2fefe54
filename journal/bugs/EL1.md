# EL1: short changes did not reach a topic with a low limit

**Found by** a model acting as a tester, on the programs of 528707f1.

**How it showed.** With a limit of 100,000 bytes, a backlog of 2,000-byte values ended the sink.

**Cause.** A refused batch was final.

**Fix.** It is halved, as for a webhook, and later ones stay that short.

**Cost.** A whole transaction then keeps to the limit of one batch.

**Test.** `TestShortChangesReachATopicWithALowLimit`.
