# Tests that changed along with fixes

A model that had written none of these changes checked each.

| Test | Was it as strict? | Now |
|---|---|---|
| `TestAnOldCopyDoesNotKeepOutARegionThatAResetTook` | No: its owner raised its term | It sends only its next heartbeat. An exact repeat stays out [by design](../ownership/after-a-reset.md) |
| The tree's tests of resets | Yes for version 6. Version 7 waives earlier tombstones [on purpose](../bugs/RS1.md) | Unchanged |
| The offers of an old copy that has split | On safety. Progress beside it was [given up](../bugs/KC21.md) | The server's test also requires that the offer was heard, and is named as the cause |
| [KF7](../bugs/KF7.md)'s | No: one seed, and no world | The old test is back, and both have 20 seeds. Both fail without the fix |
| `TestAnEmptyReplicaThatWasTakenForARemovedMemberCanBeAdded` | Yes, but it deletes the member file | A second test keeps it |
| [AN1](../bugs/AN1.md)'s | Stricter: all three cases fail without the fix | Unchanged |
| `TestAFolderKnowsItsLastMarkerFromEitherTrace` | Yes: it fails if either trace is ignored | It also requires that it removes all of a trace |

## What second readers found

| Tests | Verdict |
|---|---|
| `TestFeeds`, `TestGatewayFeeds` | Letting wandering subscribers stay was weaker, and is [undone](../bugs/KF42.md). `TestFeeds` still failed once with `-race` on two cores, beside four spinning processes and another test |
| `TestALateCopyOfWhatAResetTookStaysOut`, `TestALateCopyEvictsNoOwnerBetweenItsEnds`, `TestRevokedReportStaysOutAfterASecondResetTakesItsID` | Giving their late copy a position was weaker, and hid [WR3](../bugs/WR3.md). They are put back |
| `TestMessagesLeaveInOrderWhoeverFlushes`, and the flood on many connections | Stricter. They fail if the machine stops for 11 s, and pass if it stops for 4 |

## Changes that were made to steady or shorten CI

| Test | Change | Is it as strict? |
|---|---|---|
| `TestAnyInterleaving` and the others that converge | [The limit of rounds follows the backlog](../bugs/TS8.md) | Stricter for every default seed, and looser past 480 owed changes. Read by a second model |
| `TestConsumersThatReadNothingHoldUpNoOther` | [The stalled consumers must still be served](../bugs/TS8.md), in place of a minute's limit | Stricter on the cause, with no bound on time. Read by a second model |
| `TestCrashesLoseNoRegionAndNoWrite`, and the store hosts' other tests that wait for work | [The load waits while the hosts are swamped](stalls.md#beside-other-work), under `-race` | **Looser under `-race`.** The plain build is unchanged. Read by a second model |
| `TestAbusersThatAreAwayForMuchOfTheirTimeVoidTheRun` | The replicas are away for 8.5 s of 10, not 1.5 of 3, and the abuser must be at work for under 80% | As strict: over a fifth of the absence must be counted, where it was about a sixth |
| `TestSubscribersThatFillTheMemoryLimitAreAllAnswered`, `TestNoKeyIsLostOrHasTwoOwners` | Each waits for what it had assumed | The same assertions. No second reader |
| `TestTwentyThousandSubscriptionsShareAConnection` | Its stand-in for the stores skips stores of unchanged values | The same assertions. No second reader |
| `TestThirdPartyBrowserNamesTheSubscriptionThatIsBehind` | The other subscriptions start a second later. In a whole run one had tied with the oldest | The same assertions. No second reader |
| `storetest` | [No refused write may be stored](../bugs/SK8.md) | Stricter. Read by a second model |
| The runner of the known cases | Its check that the docs name each bug is now a test, which also wants a case for each bold ID | Stricter. No second reader |
| The tests of upgrades | Old sources stay in the user's cache | The same assertions. No second reader |
| Packages with no goroutine or lock, and the simulation of feeds | [Spoiled slices and checked pointers](ci.md#one-stage-in-place-of-three) in place of `-race`, and the models run once | Every test and seed still runs. The detector no longer sees what their parallel subtests share, but for ten seeds of that simulation |

## At the end of v0.8.0

The model that made [the last record](last-record-v8.md) read these, and planted bugs under the first two.

| Tests | Verdict |
|---|---|
| The log pipeline's | **Weaker:** they passed without the cap of 4 MiB, which the old test required. They now fail without it |
| Those of early rounds | As strict on each old case, by the new rule. One row had gone from 200 senders to 400 for no stated reason, and the shortest rounds are now tested again. Nothing in that package failed without the rules for a full link, late timers or a slowed sender |
| Two checks in `TestReplicatedNode`, and its later check of refused writes | Stricter: nothing was dropped, and all three examples give `Keeps` |
| `TestConsumersThatReadNothingHoldUpNoOther` | Stricter on keys, and allows the repeats that feeds may have. It now shows that no stalled consumer was cut off, but **no longer bounds the time** |
| `TestConsumersThatStallInALongValueAreCutOffForOthers` | As strict for a minute. After that it forgives any cut-off |
| `TestASettingMeansOneThing`, which exempts `--prefix` | **Looser:** a later `--prefix` with another meaning would pass. Today's agree. Each of six commands that were given a list it cannot take refused it by name |
| `TestAbusersThatAreAwayForMuchOfTheirTimeVoidTheRun`, with its bound of 80% | As strict on the share of an absence that must be counted. **Looser on time:** an abuser may now take 6 s to notice, where it had about 1.5 |
| Packages that no longer run with `-race` | Every test and seed still runs. **Looser for the two simulations,** of which only a few seeds meet the detector. The others start no goroutine |
| The tests above that wait for what they had assumed, the stand-in for 20,000 subscriptions, and the browser's oldest subscription | As strict. The changes to the runner of known cases and to the upgrades' sources were not read |

## Tests of v0.7.0 that are gone

| Test | Why |
|---|---|
| `TestThePipelineGrowsWithDistanceAndNotWithQueues` | The pipeline's rule changed. Its successors were weaker, and were mended, as above |
| `TestScansAtLeisureTakeTurnsAndRest` | Its file was deleted. No second reader is recorded |
| `TestOnlyItsOwnLinkMakesAServerFull`, `TestThoseWhoCatchUpYieldAFullLinkUntilItHasRoom` | They went with the mechanism that [KF29](../bugs/KF29.md)'s rule replaced |
