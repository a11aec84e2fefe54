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

**What is left is the price of the rule.** The lag is still 12 s where the workload allows 8. It is not work: the workload delays 1% of reports by up to 8 s, its frozen stores stay
connected, and keys that a connected store has go to another only once the map has that one's report. So the lag is the takeover's 6 s and the latest report's delay. With 600,000
regions on 100 stores, counters showed 96% of ranges attached at their first scan, and a tail of 400, 200, 100 ... a second that the map still gave to the old leader. The lag was
11,338 ms, and 6,062 with no late reports.

Feed servers now [ask for the late report](../capture/report-again.md), which has ended the wait. Taking a store that has not ticked for some time as gone would bring back the loss. While the cluster is being restored no store can tick, and a wrong owner may be the first that does.

What is left now is [work](../capture/takeovers.md#traced-again-without-heirs-by-report). `go run ./test/known TH1` shows it with two servers on one core.

**Wrong guesses.** That lookups took the time: sharing lookups of 4,096 keys among stores, and taking recent leaders from the watch of the map, gained nothing. Then that
`Stream.claim` did, since it is half of the frontier's profile. Both were read from runs on saturated cores.

## On 32 machines, after JL1 and JV2

These are single void runs, with 2 million regions and 30% of the stores frozen. See [the runs](../measuring/fleet-v9.md).

| Run | Last takeover, s | Lag, s |
|---|---|---|
| With a rush of lookups; with the leader cut off | 5.1; 5.2 | 5.2; 5.2 |
| Keys with a long tail: median 20 bytes past their prefix, p99 400, at most 15,000 | 6.0, 5.3 | 8.8, 8.9 |
| 6 million regions | 7.8 | 10.2 |

The late servers were not short of cores: one spent 2.6 core-seconds in its lanes. But lookups took 40 to 150 ms, and a client's window is 64 KiB of requests. That is about 950 of those keys for each round trip, and a call with one very long key was a large read, which replicas ration.

**Fix.** A server asks about one of the shortest keys of a range, not its first, keeps each call a small read, and may have 4,096 keys under way.

| 60,000 regions, eight heirs, 100 ms to the replica. Two runs each, in turn, on busy cores | Before, s | After, s |
|---|---|---|
| Keys of 48 bytes, and one in 400 of 12,000 | 4.6, 4.4 | 2.2, 2.3 |
| Keys of 32 bytes | 3.3, 3.4 | 2.2, 1.9 |

`TestLookupsAreAsShortAsTheirRangesAllow` has the rule. One later void run on a fleet, with long keys and [quicker watches](../measuring/fewer-cores.md) too, had a lag of 7.0 s where the takeover forces about 6.8. In the earlier profiles all six watches had overflowed, so either may be the cure. 6 million regions were not run again. A server still attaches at most 3,000 regions for each round trip, and fewer if neighbours share a long prefix.
To let a report that has been heard stand for its lookup, and look up only the rest, would lift that.
