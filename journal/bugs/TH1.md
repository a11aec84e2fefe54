# TH1: a feed server started slowly where neighbouring regions share a store

**Found by** a model acting as a tester, in the fix that has feed servers ask the map (`PL19`).

**How it showed.** With 300,000 regions in runs of two, the first resolved timestamp came after 16 s. 94ca7c1 took 0.8 s.

**Cause.** Only the first region of each part of an answer was looked up in a batch. Every part with a second cost a listing of its own, one after another.

**Fix.** The next region of every part is looked up in one call, round after round. Parts are listed one by one only once the rounds have cost as many calls as that will.

**Test.** `TestAStartAsksTheMapAboutManyRegionsAtOnce` counts the calls: 4,128 for 8,192 regions without the fix, and at most 128 with it.
