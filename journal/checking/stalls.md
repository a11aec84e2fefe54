# Tests that a stall of the machine cannot fail

Many of these changes were later checked, and some undone: see KC34 to KC45 and KF42 to KF55 in [bugs/](../bugs).

**Problem.** Servers act on real time, so a stall trips their timers, and a correct reaction failed a test. [T14](../bugs/T14.md) left nine such tests and one of relays, and gave two planted bugs six tries.

**Method.** Race builds were stopped and continued at random, whole process tree at once, or starved beside spinning processes. Each test was first made to fail as it was.

## What changed

| Test | Failed under | Now | Afterwards |
|---|---|---|---|
| `TestABacklogOfItsOwnMakesAServerTryNoOtherRelay` | Stops of 2 to 4 s | The same steps on a simulated clock, over pipes | 200 of 200. With a backlog counted as silence it fails 10 of 10 |
| `TestAScanNeverOvertakesTheFilterBeforeIt`, `TestAFailedRelayCostsNoEventAndGetsItsStoresBack` | The same: every link was given up at once | The package's servers on sockets hedge as usual, but give up a link after a minute, not 3 s. The second test computes each relay's stores, where it sampled them | The package passed 3 of 3 under stops of 3 to 6 s |
| `TestASlowRelayCostsNoEventAndIsPassedOver` | Not seen to. It needs the usual 3 s | The same steps on a simulated clock | As above |
| `TestASilentConnectionIsReplacedOnceANewOneIsAnswered`, `TestFailuresOtherThanSilenceDoNotLengthenTheWaitOnASilentConnection`, `TestACallOutlivesAConnectionThatCarriesNothing` | Stops of 6.5 to 13 s, in 5 of 6 runs | The same limits, under `stalltest.Run` | 6 of 6, with 8 void trials |
| `TestMessagesLeaveInOrderWhoeverFlushes` | The same, in 3 of 5 | Its replica answers one connection at a time, so no probe can replace it. The free second try is gone, and `stalltest.Run` takes its place | 5 of 5 |
| `TestAFloodOnManyConnectionsIsRefusedToItsStoreAlone` | The same, in 2 of 2 | The same limits. Only a lost connection goes to `stalltest.Run`, and a refusal for overload fails at once | 2 of 2 |
| `TestTheOtherPagesAgainstTheDemo` | A load average of 270: Ctrl-C came before `quarry watch` had begun | Its 2 s count from when the command says that it has | Run only on a busy machine |
| `TestThirdPartyInstallRunsOutsideTheCheckout` | The same: compiling took over 2 minutes | Compiling has no limit but the test's | The same |
| `TestEveryEventOnOneMachine` | Starvation: it measured no pause in the one second after its last event | That one assertion is `TestAnEventIsGivenThePauseThatItCauses`, with 7 s after the event and no quiesce | Both 2 of 2, under stops of 1.5 to 3 s |
| `TestARunningClusterCanBeUsedAgainUnlessItHasRealStores` | A stop that swallowed its run of 1.5 s | It runs for 6 s | The same |
| `TestASlowServerIsFelt`, `TestASurgeComesAndGoes` | Not reproduced. They had about a second to spare | They run for 8 and 14 s, not 2 and 6. A cut must still last half the run. The surge lasts 7 s, not 3, and has 5.5 s to end, not 1.5 | The same, before the cut's least length was raised |

The simulator's events keep to the real clock, so its tests have only been given more room: a longer stop still fails them. A surge that lasted 75% too long would now pass, where the margin was 50%.

`TestAFrozenRelayIsGivenUpAtBothEndsOfItsLinks` is new, on a simulated clock, since the tests on sockets no longer reach that timeout. It fails if either end waits longer.

| Planted bug | Was caught by | Is caught by, 10 times of 10 |
|---|---|---|
| `acknowledge-in-a-minority` | The simulator, in six tries | `TestAMinorityRefusesPromptly`, a seeded simulation that was there already |
| `keep-a-removed-route` | The same | `TestARouteThatLeftTheMapIsDroppedAndNotFilledInAgain` |
| `keep-a-pooled-slice` | A replica's test, in three | `TestChangedIDsAreTheCallersToKeep` |

`node-5-forget-writes-in-doubt` went unseen in 2 of 8 runs, presumably when its late write came before a feed server had attached, which is harmless. The patch now waits until a feed has gone on,
and so does `storetest` before its next fault. It was then caught in 15 of 15. The other bugs that `TestNodeConforms` catches also need processes, and have one try.

The earlier tests stay in the suite. That the simulator's own checks would see the first two bugs is shown link by link:

| Bug | The check is fed | It finds the fault | The run fails |
|---|---|---|---|
| `acknowledge-in-a-minority` | `TestTheLedgersAreToldWhenAReplicaIsInAMinority`, which is new | `TestEachBugIsCaughtByItsCheck` | `TestEachLimitCanBeMissed` |
| `keep-a-removed-route` | `TestCrowdedWatchesAndRouteCachesEndWithThePresentMap`, with processes | `TestARouteIsStaleIfItOutlivesItsRegion` | The same |

## Starvation

Whole runs of CI beside other load failed tests that stops had not. Most were then run under `-race` on one or two cores, often beside spinning processes.

| Test | Cause | Change | Afterwards |
|---|---|---|---|
| `TestTroubleStaysInItsOwnRange` | A fault of the simulated stores. A transaction of 1,000 keys had 1 s for its lookup and 0.5 s to open, and was tried 40 times. The replica went on with the abandoned lookups, so no later one was answered in time | The lookup has no deadline of its own, since nothing is open yet. A transaction of over 256 keys has 5 s to open. The first change alone only moved the timeouts to the opening | It had failed 2 of 2, and passed 2 of 2, in 20 s. `TestALargeTransactionCommitsOnAHostThatIsAlwaysSlow` fails without the change |
| `TestOverlappingEventsLeaveTheChecksPossible` | Its four clusters, of 13 processes each, shared a lane. They took up to 91 s to start. It was not reproduced | Subtests take turns in a lane that one test has to itself | Passed on three cores, under stops |
| `TestChaos` | Its operator's commands had 1 s each, so a store was never removed. No check of safety failed | They have 12 s once a wait has lasted 30 s | On one core beside four spinning processes it had failed 1 of 1, and passed 2 of 2 |
| `TestEveryAbuserGetsItsWorkDoneAndTheChecksStayExact` | Its run of 5 s ended before some abuser's first answer | If so, every other limit must hold, and a run of 20 s must then meet them all | 2 of 2 starved runs needed the longer one, and passed |
| `TestGatewayFeeds` | Only writes that took under 400 ms counted as progress | Once a wait has lasted about 5 s, the tries grow with it | See below |

On one core `TestGatewayFeeds` stalled before its first fault: a lookup took 270 ms and the put the rest of the 400. With no deadline, nearly every write succeeded, in about 1.2 s. Given more cores, the unchanged test went on
within three seconds. So the writes were slow and not stuck, and the killed host had no part in it. The stores that "kept stopping" are stopped by the test itself, about one a second on each host.

The longer tries only help if the starvation ends. Where it lasted, the test still failed in 5 of 5 runs, four of them because the feed of every key was not resolved within a minute. The stores split, merge and move
30 times a second however slow the machine is, and that feed stood still for 90 s and more. In the one run that was then given more cores, it caught up in 13 s and every check passed. Why it makes no headway at all
was [found later](../capture/ranks.md#the-stall-under-starvation). A whole run of CI at a load average of about 300 failed in the same way. The unchanged test passed on two cores beside 6 spinning processes, and failed beside 16.

Two more failed under stops of 1.5 to 3 s, about every second:

- `TestAReplicaThatIsCutOffSaysSoAtOnce` got no answer to `quarry status`. It now mends the cut and makes it afresh, so that still only first answers count. A wrong answer fails it at once.
- Founding a local cluster failed if the stop fell within one replica's probe of another, which any test with processes could meet. It now asks again after a timeout. This was seen once, and has no test.

The tests of ownership, vouching, clocks, sinks, roles and surveys passed unchanged, once under stops and once beside four spinning processes.

## A disk that is nearly full

The planner fills no store into its last tenth, and `examples/node` gave the whole disk as its capacity, so tests of moves failed on a machine whose disk was 90% full. Its capacity is now its own data plus the free space.
A flag would have served only tests. On a disk that was 91% full, `TestNodesFillAndDrainWhileAnythingIsKilledOrPaused` had not ended after 70 s, and now passes in 32. The upgrade tests' old nodes still need a tenth free, and CI keeps them in memory.

## The client's timeouts

The client reads its sockets through `epoll`, so `testing/synctest` cannot run it.

| Option | Verdict |
|---|---|
| Assert only eventual progress | Less strict. These tests are about which timeout replaces a connection, and the 10 s one always does in the end |
| Judge by the order of events at a proxy | It passes a probe that dials but never closes the old connection |
| Void a failed trial if the process measurably stood still for over 3 s, at most three times | **Chosen.** The limits stay, and only a trial that meets them passes. A bug that shows only now and then can hide in a void trial |

## The feed server's timeouts

`internal/feed/timeouts` has the six that declare a failure, as fractions of one. They replace eight constants in three packages, at the same values. Rhythms, turns and pauses stay where they are used, and so do
the timeouts of imports, history reads and leases. The replica's and the gateway's were not gathered.

**Wrong guesses.**

- That the server's tests should all get endless timeouts. Six then hung, rightly, and the others would have stopped noticing a timeout that fires without cause. All 97 passed under stops of 2 to 4 s as they were, so they keep the usual values.
- That `TestASplitIsAnsweredThoughAPingBehindItIsLate` failed because its slow link's sleeps overran. Making up for them changed nothing.
- That `TestTheLongestMessageIsSavedBesideOtherWrites` should send again when it is cut off for being slow. Starved, it then failed a later step in 1 of 2 runs, and a model that reviewed the change found it less strict. It is unchanged.
- That the gauge's `echoes` was only for old relays. It also kept a server's own relay from being called slow, which the simulated clock showed in 40 runs of 40.

## Left

| Test | Fails when |
|---|---|
| `TestASplitIsAnsweredThoughAPingBehindItIsLate`, `TestTheLongestMessageIsSavedBesideOtherWrites` | The machine runs them some 20 to 50 times slower throughout, and cannot carry the 1 MiB a second that servers ask of a sender. Stops of 13 s did not fail them |
| `TestTroubleStaysInItsOwnRange` | Not under stops of 1.5 to 3 s. But it still has a limit of 6 s in real time |
| `TestGatewayFeeds`, and presumably `TestFeeds` | Under `-race`, its dozen processes get about one core for over a minute |
| `TestEveryKindOfSubscriberUnderEveryFeedEvent` | A stop leaves one of its counts of traffic at 0. That was seen once, and not in a second run |

## Two later changes

`TestEveryAbuser…` now makes one run of 20 s. The second run that it made after a miss was a retry.

`TestHistoryIsNotReadPastAnOpenWrite` failed once in a whole run, and not in a rerun by itself. By reading, a new server's status was read between the starts of its two shards, when it rightly covered only the one
without the open write. The test now waits until the server is held by that write, and checks later that it still is. Before, a status of 0 passed too.

## After the feeds' redesign

One whole run of CI, and repeats at a low priority, at load averages of 80 to 230 on 32 cores, some of them under stops.

| Test | Cause | Change |
|---|---|---|
| `TestASubscriberThatMissedNothingOutlastsTheWindow` | A data race in the client, between `Close` and `Next` | `Close` only cancels the context, with which the streams end |
| `TestMemoryAndDiskLevelOff` | By reading, a block's pending cleanup kept an earlier test's log on the heap | The cleanup holds the log weakly. Waiting for the runtime's counts of queued and executed cleanups to agree was tried first, and hung in 2 of 40 runs |
| `TestAFailedRelayCostsNoEventAndGetsItsStoresBack`, `TestSubscribersLeaveAServerThatFallsBehind`, `TestKeysAreCapturedIfTheLinksFromBothTheirServersAreSlow` | By reading, two pauses of 300 ms mark a link slow for a minute, though they are the reader's own | Servers on sockets get a longer `Prompt`, at which that rule never fires. The product still takes such a detour |
| `TestEveryMethodOfEveryPortIsBounded` | One deadline covered the whole test, which has grown | Each call has its own |
| `TestTwentyThousandSubscriptionsShareAConnection` | Under `-race` it needs 36 CPU-seconds, and had a minute | It has five |
| `TestSubscribersThatFillTheMemoryLimitAreAllAnswered` | Each answer had 1 s | It has 5 s |
| `TestAnInvalidCommandIsRefusedWithoutTheLog` | A stop used up the second that a long request has to find room | It asks again after that refusal |
| `TestOverlappingProxiesRepeatNothing` | By reading, a proxy that moves within a large value hangs up its gRPC connection | Its readers resume, with the same limit on repeats |

## A server's own pauses

Four runs of the feed server's tests under `-race`, at a low priority, with stops of 0.15 to 4 s and a load average of 70, failed 26 different tests.

| Cause | Change |
|---|---|
| A server held its own pauses against its peers' links, and against subscribers when it was cut off | `beat.Clock` stands still while the process does. Servers on sockets have the usual `Prompt` again |
| A client took two pauses of its own for a server's silence | It counts seven steps. Tests of reconnections excuse a silence only if the process has measurably stalled |
| Founding the replica, or the first call to a feed server, timed out | Both wait |
| A whole test had a minute | It has five |
| A starved replica had a server rightly send subscribers away | Only the two tests of that leave it a limit: the usual one, and 5 s |
| Retention of a second passed a subscriber that had yet to start | It is set afterwards |
| `TestSubscribersShareReadsOfHistory` took its starts from the clock; `TestASuccessorResumes…` did not wait for all keys to be saved | Fixed starts; it waits |
| After a silence, 20,000 subscriptions came back one at a time | They are read 500 at once |

## After rules, hot spots and replicated stores

One whole run of CI, and repeats of the new tests at a low priority, at load averages of up to 360.

| Test | Cause | Change |
|---|---|---|
| `TestEveryMethodOfEveryPortIsBounded` | No chance: its list of methods that take long requests lacked `Sizes` | That must refuse a request of over 16 MiB, as `Lookup` must |
| `TestThirdPartyReleaseInstalls` | Every program was killed after two minutes, and so was a compiler | The `go` command has no limit but the test's |
| `TestTheOtherPagesAgainstTheDemo` | So was the demo, in 3 of 3 starved runs under `-race` | Each wait for it has the two minutes |
| `TestTheSizesOfManyRangesAreOfOnePosition` | A call for 10,000 sizes had 10 s, which 3 of 10 starved runs missed | It has two minutes |
| `TestThirdPartyBrowserFindsTroubleAmong600Stores` | By reading, a paler cell between the darkest ones would take their click | It clicks the chart at that point |

**A wrong guess** was that the manual's single plan would fail beside the planner of `quarry up`, if both chose one region. That move is skipped.

**Left.** `TestChaos` waits for a healthy status before it empties a draining store, and a drain with no planner is now a problem. It gets on because its clients' random orders empty the store, or count as a plan under way.

## Planted bugs that were only usually caught

A planted bug that is missed fails CI as surely as a test does. `read-a-torn-item` was missed in 4 of 17 runs on two busy cores, where the writer could finish before it ever ran beside a reader.
A second test has all take turns on one thread, so the reader is overtaken wherever the bug yields. That caught it in 100 of 100.

## Elections and slow syncs in tests with processes

Stopping a whole process tree stops its timers too, so it causes no election. For this search a scratch copy of the harness stopped one process at a time for up to 0.7 s, held every replica's
syncs for 0.7 s in each 5, and stopped the test itself for up to 0.3 s. The tests also ran unchanged, two or three jobs to each four cores. That found more than the injected stalls did.

| Test | Cause | Change |
|---|---|---|
| The planted bug `node-7-read-past-the-fence` | It went unseen if a tick found the fence before the read did | Twelve takeovers, and a read beside a frozen replica. The three bugs of that test were each caught in 211 runs of 211 |
| `TestTheReplacementOfAVoterThatNeverCaughtUpVotes` | The newcomer's failed write could end it before the test did, which counted as a crash | It runs apart from the watched cluster |
| `TestResettingARangeAfterAWrongReport` | It posted to a former leader | One replica |
| `TestASilentConnectionIsReplacedOnceANewOneIsAnswered` | The flood of reports ran beside it in one process | The flood runs alone |
| `TestWorkThatAHostWasTooSlowToBeginVoidsTheRun` | Counting five million undone writes took over a minute under `-race` | A tenth as many |
| `TestTheOtherPagesAgainstTheDemo` | Starved, a call took over 10 s, and a status found no leader | Calls have two minutes, and the status is asked again |
| The simulator's set-up | Founding, and each of the route caches' first lookups, had only the client's 10 s | They have the set-up's patience |
| By reading: every handover, and single looks at the status | A leader refuses a successor whose sync takes 0.4 s, and a status lacks what takes over a second | The harness repeats a command only after such a refusal, and waits for a status |
| By reading: three controls of known issues | Two slept for a second, and one had a limit of a second | They wait for the map. The third is skipped when slow, so that its case shows nothing |

**Left.** `TestFloodOfReportsDrainsUnderOneLeader` fails on any election, though it passed 242 runs of 242. Some of the dashboard's checks read a rate or a list once.

## The simulator's own slowness, and a watch that stood still

Race builds ran on one core beside four to six spinning processes. Each change uncovered the next cause.

| Test | Cause | Change |
|---|---|---|
| `TestARunningClusterCanBeUsedAgain…`, `TestOverlappingEvents…` | The set-up waited for feeds to lag by under 500 ms, which a slow machine never does. Both gave up after two minutes | It waits until the feeds have passed the present, and again while their lag still falls. Set-up then took 21 to 41 s |
| `TestOverlappingEvents…`: drains of 31.9 and 40.8 s | A quiesce whose checks outlasted the load held up the final drain, and that time was counted as the subscribers' | Those checks run beside the drain. The limit is still 30 s |
| The same, with a follower that is gone for good | It was judged harmless when the load ended, though a late event was yet to restart the leader, which then waited for it | It is judged again once every event has begun. A new subtest has the restart begin as the load ends. Without the change it hung in 1 of at least 4 runs |
| `TestARunningCluster…`: stale watches and routes | They had 15 s, however long a lookup took | Unchanged. Counting 75 looks, each after a lookup, was tried and undone: a second reader showed that a slow product then lengthens its own limit. The starved read behind this failure is fixed |
| The same: two of twelve watches stayed behind | A fault of the replica, found by reading. A large read that was descheduled was charged in full to its client, which got no turn until each other client had used as much | A client pays for a large read's time on a core. On a simulated clock a stall of 2 s among 15 clients cost 30 s, and now under 2. The two system calls for each large read were not timed |
| `TestChaos` | A starved run is long, and its judge took time in the cube of that. It was still judging after 11 minutes | It looks versions up |

`TestChaos` now gives each step and each client a generator of its own. Seeds 0 to 3 brought the same faults in the same order in a run of 70 s and in one of 150 s. Which store a fault hits can still differ, since that depends on which stores the run has left. The seeds pick other faults than before.

**Left.**

- No starved run has passed from end to end with all of these changes. The last, at a load average of 250, lost its load workers, whose scan of the map took over 90 s.
- A round of small reads is still charged by the clock.
- `TestGatewayFeeds` and `test/known/placement` were not starved, and are unchanged. By reading, the latter's controls have 20 s for each wait and 110 s in all, while up to 50 of its clusters run at once. The case of PL23 passes if its planner takes over 5 s to act.

## Beside other work

Three whole runs failed six tests, each while it was starved or stalled.

| Test | Cause | Change |
|---|---|---|
| `TestSubscribersThatFillTheMemoryLimitAreAllAnswered` | It asked before the server had its keys | It waits for that |
| `TestNoKeyIsLostOrHasTwoOwners` | It scanned the map a second time, with 2 s, and used the empty answer | It uses the scan that it had waited for |
| `TestCrashesLoseNoRegionAndNoWrite` | The simulated stores' load does not slow by itself. After 40 s of starvation they spent all their time on calls that had been given up, and on two cores did not recover, in 2 of 2 runs | Under `-race` only, the load waits while over 500 tasks are under way. It then passed 2 of 2. A second reader found that too lax for the plain build, which is unchanged |
| `TestTwentyThousandSubscriptionsShareAConnection` | Under `-race` the server's rounds alone take over half a core | It is a crowding job, and its stand-in for the stores does less in each beat |
| `TestAbusersThatAreAwayForMuchOfTheirTimeVoidTheRun` | The abuser saw no failure in the 2 s after its replicas were killed. Presumably their sockets closed late | They are away for 8.5 s of 10, where it was 1.5 of 3, with a tighter bound on its time at work |
| `TestAFleetSlowsItsOwnServers` | Not traced. Its last scan had no answer for 10 s, from a bare majority whose syncs took up to 0.6 s. Twelve starved runs passed | None in the test. CI keeps its binaries off the disk, and gives the package its cores first |

**Left.** Under `-race` the third and fourth still fail on a steady third of a core.
