# KB13: a search for a linearization did not end

**Found by** the independent check: lane 1 of `TestGateways/5`, seed 13001, at ed42f9c. The record was not kept.

**How it showed again.** With that seed and `-rounds 2`, on a busy machine, lane 0 was *unknown* after a minute and 17 million steps. The other lanes took 0.6 to 15 s.
This time its 58,499 calls were kept. Up to 24 were open at once, and at most 4 of those were writes.

**Cause.** The check's. Porcupine does not know that a read changes nothing, so after a wrong guess at the order of two writes it tries every subset of the open reads.
**The kept record is linearizable.** The first one is lost, and stays undecided.

**Fix.** The check has a search of its own over the same models, which takes a read as soon as it fits. It has no time limit and no *unknown*, and names the call that no order explains.
It decides the kept record in 0.12 s. Ten lookups of that record were falsified, one at a time, and it named each.

**Test.** `TestTheSearchAgreesWithPorcupine`, on 5,000 random histories, right and wrong. `TestTheSearchDecidesBesideManyOpenReads`. The doctored histories are unchanged.
