# EL2: a step dropped a live peer just after others went silent (also KC15)

**Found by** a model acting as a tester.

**How it showed.** Two of five stores were frozen, and a rule was at once lowered to three peers. Some regions lost a live peer, and with it their majority. A step that was on its way while a peer died did the same.

**Cause.** Only the map judged a step, and the map is at least a second late.

**Fix.** The example Raft store judges each change of voters itself. It takes a timestamp, and proposes the change only when most of the voters that it leaves are caught up and have sent a later one. The manual asks the same of other replicated stores.

**Cost.** Each change of voters waits for the peers' next beat, about 0.1 s.

**Tests.** `TestRaftStoresDropNoLivePeerJustAfterAnotherHasGoneSilent`.

**Not covered.** A peer can still die after it has answered. That is the same as dying just after the step.
