# KF11: a region that kept moving never advanced

**Found by** starved runs of `TestGatewayFeeds` ([ranks](../capture/ranks.md#the-stall-under-starvation)). A model acting as a tester then showed three ways, with a region that moved every 500 ms.

| With | Cause | Now |
|---|---|---|
| Replicas 600 ms away, and a new region each time | An answer for keys that had left again counted only at a later term | It counts if the keys were handed to that store, at a rank between theirs and the map's |
| The same delay, and a reader of contents | It asked the store that the map had named, which no longer had the keys | It asks the store whose offer has been heard, once that shows that they were handed to it in a later term. A reader of the first row's keys still waits |
| A `History` that takes 700 ms before it yields | A read is ignored if its keys are released meanwhile | **Not fixed.** A node may delete history once `Release` returns, so such a read proves nothing. The feed goes on once the region stays for as long as a read takes |

A scan that only lists keys no longer waits for a reading of the retention point.

**Cost.** One more small scan, for a reader of keys in transit.

**Test.** `TestARegionThatMovesFasterThanTheReplicasAnswerIsFollowedAndRead`.

## Reads that a release cuts short

A release threw away all that a scan had read of those keys, even if that part had long been finished. Now the scan keeps its finished parts, and the keys before the one that `History` had come to.
The next store goes on from there, so a long history is read over several moves. `TestAScanKeepsWhatItHadReadBeforeARelease` and `TestARegionAdvancesThoughItMovesBeforeItsWholeHistoryCanBeRead` show it.

The third row remains where `History` gets past no key before the release. A store that had deleted its history gives the same empty answer as one with no changes.
Only a new obligation could tell them apart: to keep history until reads end. A hung read would then hold up the move.

Nothing was built on a second look. In the case, every read begins after its keys were released, so no feed server could trust any of them. Having `Release` wait a while for reads would stall the node's own log, and only move the edge.

## Moves without a read

The cure that keeps suggesting itself is to read no history after a handover. A server that had the giver's stream until it left, and the taker's since it offered, seems to lack nothing. That would end this bug, [WF4](WF4.md), and most of [KF31](KF31.md).
It was worked out on paper, and not built, because it loses changes with stores that keep every obligation.

1. A taker adopts, commits, and restarts. It adopts again with the `Handover` that it had saved. Its new stream lacks those commits.
2. A replicated group saves the handover in its log. One member adopts and commits, unheard by the server, and dies. The next adopts with the same proof.

Only `History` has those changes. A store would have to promise that a proof is adopted once, and today a proof that is used twice costs nothing.

## The starved tests

These ran under `-race`, unchanged, after the fix. None failed for want of a resolved timestamp.

| Test | Cores | Outcome |
|---|---|---|
| `TestFeeds` | Two, beside six spinning processes | Passed 1 of 1 |
| `TestGatewayFeeds` | The same | Passed 2 of 3, those two with each write timed. The other had too few writes acknowledged, and so had one run on a single core before the reader's fix |
| `TestEveryKindOfSubscriberUnderEveryFeedEvent` | Two, beside four | Passed 3 of 3 |

In the timed runs a lookup took about 120 ms, and up to four fifths of the writes failed, mostly at their 400 ms. Why so few got through in the others was not traced. KF31 was not run again.
