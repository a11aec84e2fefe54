# TH1: a feed server started slowly where neighbouring regions share a store

**Found by** a model acting as a tester, in the fix that has feed servers ask the map (`PL19`).

**How it showed.** With 300,000 regions in runs of two, the first resolved timestamp came after 16 s. 94ca7c1 took 0.8 s.

**Cause.** Only the first region of each part of an answer was looked up in a batch. Every part with a second cost a listing of its own, one after another.

**Fix.** The next region of every part is looked up in one call, round after round. Parts are listed one by one only once the rounds have cost as many calls as that will.

**Test.** `TestAStartAsksTheMapAboutManyRegionsAtOnce` counts the calls: 4,128 for 8,192 regions without the fix, and at most 128 with it.

## A mass takeover stalled feeds

**Found by** timing the `takeover` workload, in which 400,000 regions change leader in 5 s: delivery p99 of 5.6 to 7.5 s and resolved lag of 12 to 14 s, against 0.1 s and 6.1 s before.

**Causes.** The frozen stores stay connected, so every range is claimed, and confirmed by the map, just when the replicas are busiest. Hundreds of stores with a few ranges each queued for 16 calls. Listings are large reads, and waited behind others' scans. All claims had one lock.

**Changes.** Lookups are bounded by keys, a listing counts as eight lookups, and each zone keeps its own claims. `TestStoresWithAFewRegionsEachDoNotQueueForTheMap` shows the first.

**Still open.** On 14 saturated cores the lag was still 12 to 13 s, where 94ca7c1 had 7.1 s. The limit is 8 s. With the lookups left out it was 11 s, so most of the time is not the map's. `Stream.claim` is about half of the frontier's work: it runs at the offer, on the way of live events, and again at the answer, and each time finds the piece and updates two key maps.

**What failed,** on those cores: sharing lookups of 4,096 keys among stores, and taking recent leaders from the watch of the map. Neither showed a gain, and both rested on the wrong guess that lookups took most of the time.
