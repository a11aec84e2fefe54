# T14: checks that were races, or had under a second to spare

**Found by** a model that repeated the tests, and the planted bugs, on four busy cores with 32 threads, and froze them now and then.

| Check | Cause | Fix |
|---|---|---|
| The planted `node-10-scan-an-open-write` went unseen in 18 of 125 runs, which fails CI | `storetest` looked for the open write in a feed. A subscriber gets what a server was sent on attaching only if it subscribed first, and that was a race. A second's delay made it 6 of 6 | The suite also asks the store for that scan itself. It caught the bug in 142 of 142 runs, and passed 71 of 71 without it |
| The planted `acknowledge-in-a-minority` went unseen in 2 of 18 runs, and in most on far busier cores | A leader that is cut off takes only about three more proposals. They count only if they were sent after the simulator had noted the cut, some milliseconds later | The test runs up to six times, and must pass all six without the bug. A tenth of the reports did not help: 5 of 18 on busy cores |
| The planted `keep-a-removed-route` went unseen in 2 of 30 runs | Only a few routes are still stale at the end, presumably since an answer for a neighbouring key displaces the rest | The same. `TestARouteCacheDropsARegionThatWasMergedAway` is new, and caught it in 40 of 40 runs |
| `TestStoresReallyDiscardHistory`: nothing expired | With a window of 1 s, a feed server knows of the retention point 4 to 4.5 s late on idle cores, and the test allowed 5. On busy cores 4 of 12 such runs took longer | The late subscribers go back 12 s. The named one goes back 9, so it now needs its checkpoint, which at 2 it did not |
| `TestAStoreThatRestartsElsewhereFencesItsOldProcess`: "has not answered" | Its call has one second, and the replica was frozen or starved for that long. The message was true | That outcome alone is tried again. Any other fails at once |
| `TestABacklogOfItsOwnMakesAServerTryNoOtherRelay`: 56 dials for 48 | Its process was frozen for over `hedgeAfter` | It no longer runs beside the package's other tests. **A stall of the whole machine in its 1.5 s still fails it** |
| `TestNodesFillAndDrainWhileAnythingIsKilledOrPaused`: a last read gave nothing, once, just after a freeze | Each of 400 reads had one try, though a move or an election may refuse it. The test did not tell that from a missing value, so which it was is not known | A read is tried until it is answered. "Not found" fails at once |
| `storetest`'s ports (by reading) | They were free between being chosen and their process's start | A connection stays open on each |

**Left.** Under `-race`, with three packages and builds on four cores that other work used too, these failed by their wall-clock limits. None did without `-race`, even when frozen:
`TestMessagesLeaveInOrderWhoeverFlushes`, `TestASplitIsAnsweredThoughAPingBehindItIsLate`, `TestFailuresOtherThanSilenceDoNotLengthenTheWaitOnASilentConnection`,
`TestASilentConnectionIsReplacedOnceANewOneIsAnswered`, `TestAFloodOnManyConnectionsIsRefusedToItsStoreAlone`, `TestTheLongestMessageIsSavedBesideOtherWrites`,
`TestEveryAbuserGetsItsWorkDoneAndTheChecksStayExact`, `TestTroubleStaysInItsOwnRange` and `TestEveryEventOnOneMachine`.
A package at a time, under `-race` with 32 threads on three cores, each passed 2 of 2. They were not changed.

Because of those, CI's race step runs the packages that only compute (the models and seeded simulations) apart from those that run servers. No run of CI had failed in this way:
it is a precaution. The same tests run with the same flags, but the server tests now meet less load from their neighbours.

**Wrong guess.** That a background write took the stalled disk before the open write did. The example's engine holds no lock while it waits.
