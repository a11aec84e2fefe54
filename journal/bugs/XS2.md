# XS2: a sink without the right to write ended the healthy one

**Found by** a model acting as a tester, on the programs of 0f354bad.

**How it showed.** A second sink with a stale token, or no right to the transactional ID, took the subscription over and exited.

**Cause.** The check before taking over only dialled a webhook, and only read a topic.

**Fix.** In part. For Kafka the check asks for the coordinator of part 0's transactional ID, which needs a right to it and fences nobody. The tester's case injects its refusal only at InitProducerID, as for a user who may describe the ID and not write it, which is not caught. **Open for webhooks:** only a request shows whether a token is good, and receivers expect none without lines. No fix was tried.

**Cost.** One more request at the start.

**Test.** `TestTheRightToTransactIsCheckedBeforeTakingOver`. The open part is `TestXS2_ASinkWithAStaleTokenEndsNoOther` in test/known.
