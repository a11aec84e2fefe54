# TE4: a named subscriber ended with ErrFenced after a forced recovery

**Found by** a model acting as a tester, on the first version of [lineages](../consensus/lineages.md). 94ca7c1 has it too.

**How it showed.** The recovery lost the subscriber's resume, and its next save said that another had taken over.

**Cause.** Tokens are random, so one that the state had never heard of could not be told from one that had been replaced.

**Fix.** A resume gets a rank, as a [store's registration does](TE1-TE2-TE3-TE6.md), and saves carry it. A higher one takes the subscription over. It costs a number for each
subscription in snapshots. An older client, or one whose subscription's creation was lost, still ends with an error.

**Test.** `TestASubscriberWhoseResumeWasLostGoesOnUnlessAnotherResumedLater`.

**What failed, and wrong guesses.** Resuming again at any `ErrFenced` after a recovery would let a replaced subscriber take the name back.
