# The independent check

The product's own checkers were written beside the code, and could share its misreadings.
[`test/independent`](../../test/independent) was written afterwards, against the documents and the public
API, but with the tree's `judge.go` and the journal in view. So its model is separate but not blind.

## Design

- **Lanes.** No region crosses one of twelve lanes, so Porcupine checks each lane alone: verdicts,
  lookups and sizes against one model. A size across lanes is checked at the position it names.
- **Unanswered reports** would stay open for ever and make the search explode. Each report is retried
  until it is answered, after which an earlier try can change nothing, so all its tries end there.
- **Each replica has readers of its own**, with short timeouts, so that a frozen one has fresh
  questions waiting when it thaws.
- **Streamed lookups** ask every replica about each report the moment it is answered, which is when a
  shared barrier could be too old. With all of them in Porcupine's search, a one-round trial took 67 s, of
  which the faults ended at about 36. Now one replica's lookup of each report is searched, and one cell a lane of
  a batch; every one has its epoch checked. The same trial then took 37 s.
- **Feeds** are held against the acknowledged writes, and against all that any other subscriber got.

## Runs

Seeds were chosen before each batch. The machine was busy with other work, so times mean little and
are left out. Each map run is one cluster of three replicas and one of five, added together. Reports
are the lanes'; each map run also had 2.7 to 5.9 million checked heartbeats as ballast.

| Commit | Seed | Map: faults | Reports | Feeds: faults | Writes | Deliveries | Result |
|---|---|---|---|---|---|---|---|
| 2fa785c | 201 | 68 | 55,726 | 30 | 11,457 | 138,755 | passed |
| 2fa785c | 202 | 68 | 59,699 | 30 | 14,212 | 160,629 | passed |
| 2fa785c | 203 | 68 | 61,819 | 30 | 13,141 | 161,473 | passed |
| With file damage and learners | 102, one round | | | | | | **finding 1** |
| ae8c077 | 102 | 80 | 85,979 | | | | passed |
| ae8c077 | 301 | 80 | 80,650 | 60 | 26,119 | 342,708 | passed |
| ae8c077 | 302 | 80 | 78,272 | | | | map passed; feeds: **finding 3** |
| ae8c077 | 303 | 80 | 83,232 | 60 | 26,338 | 456,422 | passed |
| 343d248 | 302 | | | 60 | 29,583 | 579,239 | passed |
| 343d248 | 401 | 80 | 87,778 | 30 | 15,132 | 239,425 | passed |
| b2574e9 | 402 | 80 | 99,856 | 30 | 12,495 | 192,724 | passed |
| 079fdaf | 7001 | | | | | | passed; run by one of the authors |
| 0aaaa18 | 8001 | 80 | 84,810 | 30 | 13,449 | 218,081 | passed; run once, by someone who wrote none of the service |
| 028df9f | 9001 | 92 | 121,857 | 30 | 14,368 | 217,359 | passed; **finding 4** |
| 028df9f | 9002 | 92 | 132,879 | 30 | 14,474 | 234,179 | passed |
| 028df9f | 9003 | 92 | 128,973 | 30 | 11,391 | 173,159 | passed |
| 028df9f | 9004 | 92 | 118,368 | 30 | 12,992 | 206,409 | passed |
| 515a3b8 | 9101 | 46, five replicas | 61,789 | 30 | 11,695 | 198,447 | **three replicas failed: finding 5**; the rest passed |
| 515a3b8 | 9102 | 46, five replicas | 67,611 | 30 | 15,399 | 245,581 | **three replicas failed: finding 6**; the rest passed |
| 87fea7b | 9101 | 92 | 117,755 | 30 | 10,996 | 190,151 | passed |
| 87fea7b | 9102 | 46, five replicas | 59,152 | 30 | 14,120 | 238,616 | **three replicas failed: finding 7**; the rest passed |
| 87fea7b | 9103 | 92 | 106,224 | 30 | 14,303 | 214,000 | passed |
| 1535c4e | 9102 | 92 | 114,122 | 30 | 14,526 | 246,607 | passed |
| 1535c4e | 9201 | 92 | 123,188 | 30 | 13,393 | 202,378 | passed |
| 1535c4e | 9202 | 92 | 116,304 | 30 | 13,855 | 216,860 | passed |

The first two commits are the product's; the check was not yet committed in that form. A one-round
trial of the map, seed 101, passed before these. No run showed a wrong answer or a lost write.

### What the runs on 028df9f added

They are 028df9f's product with the check extended as below, again by someone who wrote none of the service.
Each was run once, two seeds at a time, with the map's two clusters and the feeds side by side. Before them,
two one-round trials of three replicas, seed 9000, passed.

| The product now | The check could not see it, because | Added | Seen in the four runs |
|---|---|---|---|
| Shares barriers among a gRPC stream's lookups, and has a faster path for batches | It asked only single lookups and scans | A stream to each replica; batches of 96 | 1,424,013 lookups answered that were sent behind an unanswered one |
| May answer one connection's reports out of order | Only the ballast had many messages under way, and all its verdicts were *saved* | Late heartbeats in the ballast, and a quarter of its rounds pipelined on gRPC | 2,196 answers that came straight after one from later in the log |
| Elects after 0.24 s, while a leader steps down only after 0.4 | Faults came too often for the timeout to fall, and a freeze always outlasted the election | A cut after 8 calm seconds; freezes and cuts of 200 to 550 ms | In all 8 clusters a successor led in 234 to 248 ms, while the old leader still claimed to |
| Gives out no ID for an addition that has not committed | No addition was interrupted | Two faults that do | 16 of each |

Promised since the last run and not covered: the leader staying on a full network, the timeout's growth and
decay, the spacing of subscribers' messages, dropping an unreadable block of a feed log, `Stamp` refusing
an old timestamp, and the new refusals of HTTP and the command line. The check's
[README](../../test/independent/README.md#promises) lists the older gaps, of which P4 and the sync in P1 matter most.

### After the timeout learned to fall back

Seeds 9101 and 9102 ran once each, side by side as above, with the check unchanged. The two failed clusters
stopped early, so their records were not judged. `TestSeeds` then passed seeds 30,000 to 32,999.

By reading, 69c443c touches no promise: the timeout only says when to campaign, step down or give up waiting,
and no read rests on a lease. **The pauses were no shorter.** Each of the five over 1 s came within 3 s of a cut, as
the manual allows. The check does not wait between faults, so only the simulation tests the fall itself.

| Seconds from each freeze of the leader to 40 more writes | Three replicas | Five | Feeds |
|---|---|---|---|
| 9101 | 0.49, 2.00 | 1.17, 1.32 | 0.57, 0.36 |
| 9102 | Failed before any | 1.82, 1.32 | 0.54, 0.41 |

### After the snapshot fix

Seeds 9101 to 9103 ran once each, all nine parts side by side, with the check unchanged, by someone who wrote
none of the service. Seed 9102 flipped a bit in the version of `identity` again, and got the advice. That cluster later failed in
a new way, so its record was not judged. The 18 freezes paused writes for 0.36 to 2.18 s.

A seed does not fix the timing, so the pass of 9101 says little about finding 5. Reading found no other way for a capture to repeat
a span, skip one or write one of another moment. The reader does not compare a repeat's state with the first, but
the old writer's repeats are exact, and a file that it ended early is still refused.

### After the recovery fix

Seeds 9102, 9201 and 9202 ran once each in the same way. Seed 9102 passed the fault that had stopped it, though
the logs do not say whether the greeting was old again. The 18 freezes paused writes for 0.35 to 3.07 s; each of the
four over 1 s came within 3 s of a cut.

By reading, neither fix can cause a wrong answer. The unasked answer of 47fb147 belongs to no round, so it proves
nothing and only passes on a committed membership. 1535c4e only delays a handover; this check stalls no disk, so only the simulation tests it.

### With gateways

Extended by someone who wrote none of the service, with the gateway's code and the client's routing in view. The runs without
gateways keep their faults, load and seeds. Each seed was chosen beforehand and run once.

| Product | Seed | Run | Faults | Reports or writes | Requests through gateways | Result |
|---|---|---|---|---|---|---|
| cf8e681 | 9300, one round | `TestGateways`; the feeds with gateways | 104; 22 | 133,144; 8,251 | 238,893; 10,608 | passed |
| cf8e681 | 9301 | `TestMap`; `TestFeeds` | 92; 30 | 120,167; 15,562 | | passed |
| cf8e681 | 9301 | `TestGateways`; `TestGatewayFeeds` | 208; 44 | 266,779; 16,978 | 448,490; 6,589 | passed |
| 6704b62 | 9302 | `TestMap`; `TestFeeds` | 92; 30 | 124,330; 11,648 | | passed |
| 6704b62 | 9302 | `TestGateways`; `TestGatewayFeeds` | 208; 44 | 264,434; 17,761 | 445,217; 8,447 | passed |
| 16239fd | | `TestDetours`, written after those | | | | **both parts failed: findings 8 and 9** |

The feeds' count for 9300 includes the writers' own lookups. Of five short runs on two cores, one failed: finding 11.

- **Cutting a gateway off** needs a proxy at each member's address, since a gateway dials what the replicas name. The
  proxy knows a gateway by the address that it announces.
- **The Go client avoids what fails**, so alone it would seldom ask a minority, and after a few faults no gateway. So other calls name a
  gateway and a replica, and a new client starts before each fault. Three stores keep their first.

| Gateways were | Seconds until every `Reporter` had two more answers, 16 times each | The manual |
|---|---|---|
| Killed; stopped | 0.03 to 0.06; 0.05 to 0.19 | At once |
| Frozen | 0.34 to 0.44 | About 0.3 |
| Cut off from the leader, from all replicas, or deaf | 0.29 to 0.70 | About 0.3 |
| Cut off from clients | 1.62 to 3.05 | 1 |

Tried once, from the manual: 27 command lines and certificates, most of them bad; a gateway started before the replicas and `init`, under TLS,
and kept through `member replace`; one with a certificate for another host, which clients went round. A running client took up a new gateway after 10.02 s.

### The final runs

Seeds 9401 and 9402 were chosen beforehand and run once each on ac3ebb3, side by side on 32 shared cores, with `-rounds 2` and the check unchanged.
**Both passed every test**, in 315 and 325 s. Each also had 21 million checked heartbeats as ballast.

| Seed | Run | Faults | Reports or writes | Deliveries | Requests through gateways |
|---|---|---|---|---|---|
| 9401 | `TestMap`; `TestFeeds` | 92; 30 | 132,573; 7,733 | 122,380 | |
| 9401 | `TestGateways`; `TestGatewayFeeds` | 208; 44 | 242,173; 17,942 | 322,398 | 459,660; 10,408 |
| 9402 | `TestMap`; `TestFeeds` | 92; 30 | 134,115; 12,427 | 204,215 | |
| 9402 | `TestGateways`; `TestGatewayFeeds` | 208; 44 | 247,130; 20,062 | 308,819 | 467,554; 10,225 |

| Pause, logged and not checked | Times | Seconds | The manual |
|---|---|---|---|
| The leader cut off after calm, until a successor led | 8 | 0.23 to 0.25 | 0.24 |
| The leader frozen, until 40 more writes | 24 | 0.36 to 1.34; two over 1 | 0.24 and an election; seconds after stalls |
| Gateways killed or stopped, until every `Reporter` had two more answers | 32 | 0.04 to 0.29 | At once |
| The same, frozen, deaf or cut off from replicas | 64 | 0.27 to 0.70 | About 0.3 |
| The same, cut off from clients | 16 | 1.59 to 1.74 | 1 to 1.5 |
| A lone call, with eight gateways silent | 2 | 1.21 and 1.25 | 1 to 1.5 |

`TestTrials` was written meanwhile, for the promise that came with the fix of finding 8, and so ran apart: once with each seed. Both passed.
After the first call, none took over 1.4 ms, and the client was back on a gateway within 0.8 s of the cut's end.

**No test was weakened.** This check did not change between fb8988c and ac3ebb3. Since 27a43ed, `internal/consensus/simulation`,
`internal/sim/sim_test.go` and `test/security_test.go` have kept their limits, timings, workloads and seeds. The simulation gained a fault
and greets once a connection, which is stricter, so a seed of `TestSeeds` no longer gives the schedule that it did. The only new permissions are the new gateway role's.

### With shards, fencing and wide reports

Extended by someone who wrote none of the service, from the documents, with the Go client's code in view.

- **The field.** A report of thousands of pieces is too wide for Porcupine. So one writer works a range of 4,096 cells, and each
  read must match the model at some step between its sending and its answer.
- **P12 is judged every 12 steps**, while that writer waits. Judged only at the end, a missed change is hidden by the next one to its keys.
- **P9 needs regions that stay put.** In `TestFeeds` every range soon touches every store, so `TestTroubleElsewhere` has still ones.

Each seed was run once, on 14 cores at a load of 60 to 170. The new subscribers and faults change what an older seed does in the feeds' tests.

| Product | Seed | Map: faults; steps of the field | `TestFeeds`: faults; writes; deliveries | `TestTroubleElsewhere`: losses | Also | Result |
|---|---|---|---|---|---|---|
| 19b5d76 | 12001 | 46; 614 | 20; 8,575; 208,552 | 9 | | passed |
| 3172408 | 12002 | 46; 568 | 21; 11,839; 299,116 | 3 | `TestGatewayFeeds` | passed |
| 3172408 | 12003 | 46; 545 | 21; 15,446; 370,223 | 3 | `TestGatewayFeeds` | passed |
| 3c26965 | 12004 | 46; 531 | 21; 6,393; 264,067 | 3 | Every other test | passed |
| 3c26965 | 12005 | | 84; 51,998; 1,942,902 | 12 | | passed |
| ac50973 | 12006 | 46; 592 | 21; 17,803; 401,595 | 3 | | passed |

The short check also passed on two cores, and its map and feed tests under `-race`. Two short runs failed:

- On d9c7fe0 a gateway held 8,168 lookups, where the released one held 16,384. The product was mended and `TestGatewayLimits` left alone.
- One `field size` at the end of a run matched no step. The check had taken a reset for one step, where the manual says that it takes
  about a thousand regions at a time. That cause is inferred from the time, since the record was not kept. Sizes are no longer judged during the reset.

| Changed in a copy of the product | Independent check |
|---|---|
| `keep-a-removed-route` | Short run: `stale route` |
| A save with an old fencing token is taken | Short run: `fencing`, `checkpoint ahead` |
| `Close` confirms the batch in hand | Short run: `checkpoint ahead` |
| A lookup by ID finds a region that is evicted and not yet swept | **Missed by two short runs**, probably since so few regions are soon swept. With `-rounds 1` a watch was sent a malformed region, on which the check panicked; it now reports that |
| `keep-a-pooled-slice` | **Missed by the short run**, which has only six watches. Not tried with the long one |

#### Tests that their authors changed

Compared by reading, against 8bd4cbb.

| Test | As strict? |
|---|---|
| `TestNoIDReturnsAtAnOlderVersion` | Stricter in what it promises, but it searches 1,500 histories for each setting instead of 3,000, and no longer holds each verdict against the model |
| `TestDepartedIDDoesNotReturnToKeysThatAreOutOfDate` | Stricter: the refusal must outlast compaction. Version 1's forgetting, which must replay as released, lost its exact cases there |
| `TestEpochsNeverFall` | **Weaker alone**: its clock no longer jumps, so no ID ages. The two above cover that |
| `TestRestoredStateGoesOnAlike`; `pass` | Yes. The two reported IDs are now skipped, and time is ticked as uptime. Only some cases still run at version 1 |
| The roles test's names; the size rows of `checkBadReports` | Yes. Owners have a test of their own. The rows pin both sides of the new limit; a sum that wraps is left to `regiontree` |
| The set-ups of `TestARemovalAndALostDiskCannotEraseACommit`, `TestAnEmptyReplicaGreetedWithOutdatedMembersRecovers` and the route cache's test | Yes: the same assertions. The cache's is stricter, since the first Clear can no longer pass it |
| The dashboard's | Yes: that map has a gap, and `failures.js` requires exactly "healthy" of a whole one |
| The flood's, `TestAnyInterleaving` and the feeds' scenarios | Yes, or stricter. `TestFloodOfReportsDrainsUnderOneLeader` is unchanged |
| `TestLostPacketsSlowAConnectionButNotForLong` | **Weaker**: it drives the pacer alone. The old test ran a server, and required that another subscriber was not slowed |
| `TestAQuietSubscriberHearsTwiceASecond` | **Weaker**: it no longer loses packets, so keep-alives are not tested on a paced connection |
| `TestPromisesHoldWhileServersComeAndGo` | A little weaker: its wait for a server to resolve also ends if that captures nothing |
| `TestDiscardedHistoryExpiresOnlyItsOwnRange` | Another promise. The subscriber's error is still in `TestACaptureThatLostChangesLeavesNoGap`, unchanged |
| `TestOnlyTheOldestServerCaptures`, `TestARelayThatSkippedAheadKeepsResolving`, `TestReadsOfTheStoresTakeTurnsInBoundedMemory` | Deleted with their designs. Shards, relays and pages have tests of their own |

What had been lost was then restored:

- **Lost packets.** `TestLostPacketsSlowOnlyTheirOwnConnectionAndNotForLong` replaces the test of the pacer alone. It serves two connections, and the other must not be slowed.
- **Keep-alives.** `TestAQuietConnectionIsKeptAliveThoughItLosesPackets` loses packets as the old test did, starting in each of seven rounds. **It found a bug** in two of them:
  300 ms of silence, where `feedwire.KeepAlive` promises 250. A round put off its keep-alive, and only then was the period doubled. The period is now set first.
  Clients wait 1 s, so none would have left. `TestAQuietSubscriberHearsTwiceASecond` stays for gRPC, whose streams are not paced by losses.
- **`TestPromisesHoldWhileServersComeAndGo`** subscribes to every key on the server that it waits for, which must then capture and resolve.
- **`TestEpochsNeverFall`** has its clock jumps. Only version 1 forgets, so the assertion that no departed ID is left is in a twin, `TestEpochsNeverFallWhileVersion1ForgetsIDs`.
- **`TestNoIDReturnsAtAnOlderVersion`** searches 3,000 histories a setting, and holds an upgraded tree's verdicts against the model. With the usual limits all must match.
  With tight ones the first difference must be a refusal of what the model saves, and ends the comparison.
- **Version 1's forgetting** has its search against the model and its two exact cases again, with the same assertions, in `regiontree/forgetting_test.go`.

### After cheaper holds and shared history

Each was run once on 0386f53, with the check unchanged, by someone who wrote none of the service. The machine's 32 cores
were at a load of up to about 100, so the runs say nothing of speed.

| Run | Result |
|---|---|
| The whole check, `-rounds 1 -seed 13001`. `TestMap` had 46 faults and 508 steps of the field, and `TestGateways` 104 faults | passed |
| `TestAnyInterleaving`, seeds 20,000 to 29,999 | passed |

Two changes to the product were read, and no wrong answer was found in either.

- **Holds are applied without finding their piece** (f8b8563). An attached key is always captured, so none of its holds is dropped.
  A store sends holds only between a key's `Offer` and its `Leave`. In that time a captured key that is not attached to it is wanted, slow, deferred
  or in a scan, also once another store has taken it, and then the piece is still looked up. Commits already relied on this.
  **So safety rests on `awaits`**: a new path that forgets such a key would let a late unhold remove the next owner's hold.
- **A crowd shares a window of history** (f30f0c0). The shared window starts no later than the reader's own, and what is at or before the reader's floor
  is filtered out. It ends no later, so it is resolved, and the floor moves only to that end. It ends at most one grain earlier and only
  windows of over eight are joined, so the floor cannot fall. If the extra history has expired, the reader asks again from its own floor.

| Test that its author changed | As strict? |
|---|---|
| `readOver` (8d8a417) | Rightly changed: P7 allows repeats. Stricter about losses, which a repeat could hide |
| `/overview` in `bench/calls` (c193537) | Another assertion, and rightly: the fixture's stores fall silent, which is not healthy. It now requires the exact count of regions. `failures.js` and `health_test.go` still require health |
| `TestTwentyThousandSubscriptionsShareAConnection` (a023261) | Yes: the same assertions and limits. It no longer subscribes 20,000 in turn, which its author found slow under the race detector; that was avoided, not made faster |
| `TestAStoreThatRestartsElsewhereFencesItsOldProcess` (770c81d) | Stricter: the deadline is still 1 s, and the cause must now survive a context that ends late |
| `TestRouteCacheCatchesUpWithWhatItMissedWhileItsReplicaWasDown` (10735c3) | Stricter: the same assertions, and the route is now sure to be cached, so only the watch can correct it |

### With the rewritten client and read path

Extended and reviewed by a language model that wrote none of the service, with the client's code in view.

The record had the Go client only with one call at a time, or with one kind of call. `TestGoClient` keeps lookups, sizes, timestamps and
reports under way on shared clients. Each region's size is the number of its last report, so every answer shows whose it is and how old.
A flood makes too many calls to keep, so each is judged as it ends. Findings 12 to 14 came from reading, and then got a test each:
**`TestGoClient` passed with 12 and 13 in the product.**

Each seed was chosen beforehand and run once, with `-rounds 2`, on 6 cores of a busy machine.

| Product | Seed | Faults: map; gateways; feeds; client | Result |
|---|---|---|---|
| ed42f9c | 13001 | 92; 208; 92; 54 | **`TestGateways/5` failed: finding 16.** The rest passed. The tests of findings 12 to 14 were known to fail, and left out |
| f5a5475 | 13002 | 92; 208; 92; 54 | Passed every test |

After the fixes, the four new tests also passed on two cores under `-race`. Three changed copies of the product were tried with the short `TestGoClient`:

| Changed | Caught by |
|---|---|
| Two lookups of one round get each other's answers | `own answer` |
| A read joins a group that waits for an earlier ReadIndex | `fresh` |
| A call that was moved ends twice | `once` |

A fourth, in which a failed call is never marked as ended, gave no result within the 100 s allowed for it.

By reading, the new read rule gives no stale answer. A later leader needs the vote of the old one or of the follower that asks, and either
would have raised its term first. A follower with an old disk asks nothing until it has recovered. No pooled buffer was found in use after its release.

Tests that their authors changed since 5e95b76, compared by reading:

| Test | As strict? |
|---|---|
| `TestANetworkThatKeepsStoppingStopsCausingElections` | **Weaker**: its links no longer reorder. **Restored** beside it, and passes its own five seeds. Over 100 seeds and both lengths of stop, the old form fails 3 of 200 on ed42f9c and none on 5e95b76; the ordered form none on either. TCP keeps order, and the counts are too few to show a change |
| `TestALiveStoreKeepsItsAddress` | **Weaker**: its tools now change a label. **Restored** for a store that reports. Not for one that only takes timestamps, since registering at the same address now fences it |
| The released subscriber of the upgrade test | **Weaker, and cannot be restored.** It now resumes with a token. 5e95b76's manual allowed a client without one, and cluster version 3 refuses its saves on purpose. That is a break, with an upgrade step |
| `TestRunsCoverNoUnusedIDUntilThereAreTooMany` | Its successor is stricter about unused IDs, and a digest pins version 2. **The bound on the number of runs is gone** with the design, as guarantees.md says |
| `TestOnlyALostGatewaysOwnClientsMove`, `TestARouteReturnsToItsOwnReplica` | Deleted with no successor. **Restored** in `topology/spread_test.go` |
| `TestProbesThinOutWhileTroubleLasts` | The same. Its limit of five a second is **restored**, and failed: finding 15. Its gaps during an election are not, since replicas now push the news |
| `TestReportsAreHeldOnlyWhileAnswersStaySlow` | Deleted with its design. The server's pace has a test of its own |
| `TestReadsAvoidReplicasThatAreBehindUnlessMostAre` | Its successor has every case, and more. Two rows now expect no reads on the leader, as the manual says |
| `TestATurnThatWasDescheduledDoesNotStopItsLaneForLong` | Its successor had lost "its client still goes last". **Restored** |
| `TestThoseWhoStallOnDifferentLargeValuesGiveWay` | Another promise: an evicted reader keeps its place, where it had to reconnect. The log's share fell from 760 to 680 MiB |
| `TestSpareKeysAreWarmUntilTheyCostTooMuch`, `TestWithoutShardsAServerCapturesOnDemand`, `TestMessagesThinOutAsSubscribersCome` | Deleted or changed with their designs. The least spacing of messages is now 15 ms, not 10 |
| `TestRestoringAllowsForALeaderThatWasFast`; those of formats, upgrades, the log, the sweep and subscriptions; the planted patches | Yes, or stricter |

### After the gateways' new pace

Run and reviewed by another language model, which wrote none of the service. Seed 13003 was chosen beforehand and run once on 5b60c9d,
with `-rounds 2` and the check unchanged, at a load of up to 48 on 32 cores. **It passed every test**, with 92, 208, 92 and 54 faults as above.
That does not decide finding 16.

| Test that its author changed | As strict? |
|---|---|
| `readAt`, which now resumes when a server gives way | **Rightly changed, and a little weaker.** The manual has a server give way after 0.75 s without progress, as 5e95b76 did, and its subscribers resume. Losses and repeats still count across the resume. But its tests no longer notice a server that gives way briefly without cause. The failed run was not examined, so its stall is inferred |
| `captureThrough` | Yes: a subscriber to every key must now reach the timestamp, not only the server's status. It still fails if a server gives way |
| `TestAScanNeverOvertakesTheFilterBeforeIt` | Yes: it only takes the lock of the map that it reads |
| `TestThoseWhoStallOnDifferentLargeValuesGiveWay` | Yes, of another promise. The cache was split in two, so 680 MiB leaves room for two values, as 760 did. The gRPC reader must still be cut off, and no other may reconnect |
| `TestMessagesThinOutAsSubscribersCome` | Still exact, at the manual's new steps of 15 ms |
| `TestSpareKeysAreWarmUntilTheyCostTooMuch` | Deleted with its design. The tests of imports require exactly two captures of each shard |
| The other feed tests; the gateway's and the pacer's | Yes: no limit, timing or seed changed. `TestWithoutShardsAServerCapturesEveryKeyOnceAnyIsWanted` drops the bounds of capturing on demand, which is gone |

**`keep-a-pooled-slice` is caught only by chance.** `TestAWatchThatTakesManyResponsesIsUndisturbedByOthers` missed it in one try through
`test/planted/run`. It then caught it in 16 of 20 runs with 32 processors, and in 20 of 20 with two. The two older tests missed it in their one run.

Of the promises, the check does not cover P4, the sync in P1, compacted tombstones in P2, the latency in P9, or the 20 ms and memory in P11.
**P13, orders to stores, is not built**, so nothing checks it. Nor does the check cover the gateways' pace, how long a silent one stays listed, when a replica is
called behind, floors after a restore, or how many servers capture a key. What subscribers get through imports is checked, but no run requires that there were any.

## Findings

1. **The manual said that a replica can be started on any damaged disk.** With a damaged `identity`
   file it exits, and asks for an empty folder. That is the safe course, since the file says whose
   folder it is and in what format. The manual now says so, and the check requires that refusal.
2. **P2 was stated without its exception.** This came from reading, and was then reproduced on the
   tree. A region leaves the map at version 6. For four minutes its former keys get only a deposed
   store's reports, at version 1, which count as fresh. Its ID is forgotten, and its late report at
   version 4 is saved, so a lookup by ID goes back. Lookups by key cannot. The only cure seen is to
   remember every ID for ever, so the behaviour stays, and `docs/guarantees.md` states it.
3. **A feed server or store that restarts after every founder was replaced finds no cluster.** The
   check had given it the first addresses. It now keeps them in a settings file, and the manual says
   that an operator must too.
4. **A frozen leader costs more than 0.24 s soon after other failures.** Over 24 freezes, 40 more writes were
   acknowledged after 0.36 to 2.2 s; 15 took over 0.5 s and 5 over 1 s. In the one whose logs were read, the
   successor was elected 2.0 s after the freeze. The network was never full: a cut or freeze that ends
   within 3.2 s counts as a delay, and raises the timeout. The manual gave only overload as a cause.
5. **A leader wrote a snapshot that could not be loaded.** The learner it was sent to exited with "span 10011:
   its key is out of order", though the checksums held. The bug was as old as the tree, and 87fea7b
   [fixes it](../map/map-snapshots.md#a-snapshot-that-could-not-be-loaded).
6. **A bit flipped in the version of `identity` was called a newer format.** The replica refused to start, which
   is safe, but did not say to empty the folder. Since 87fea7b the message gives both causes.
7. **After all replicas restarted, one with an empty disk, the cluster did not serve again.** All three voters were up
   and were still recovering after a minute, against P10. Two had been added since their snapshots. By the logs and the code, they
   greeted the empty one before replaying their logs, with the snapshot's membership. It then asked only two removed
   replicas, and had no address to send its answers to. Membership travels only in a greeting or an answer, and the
   connections stayed open. `TestSeeds` cannot see this, because it greets anew with every message.
   Since 47fb147 a recovering replica sends the membership to each voter that has been silent for 0.3 s:
   `TestAnEmptyReplicaGreetedWithOldMembersLearnsTheNewOnes`. **Learners are not told.** By reading, not reproduced: an empty learner,
   greeted with a membership whose voters have all since been removed, waits until it is restarted. The others serve.
   That was then reproduced, and 7ed24f9 tells every member: `TestAnEmptyReplicaGreetedWithOutdatedMembersRecovers`.
8. **A client that cannot reach several listed gateways stalls for many seconds**, though the replicas answer it. One `Reporter`, with
   one heartbeat at a time, had all that it sent to gateways dropped. It takes over a second to give each up, and avoids it for only 1 s at first,
   so it goes back to those it has tried until the doubling times outlast a whole tour. It then makes the tour again whenever they run out.

   | Gateways | 1 | 2 | 3 | 4 | 8 |
   |---|---|---|---|---|---|
   | Seconds to the first answer | 1.5 | 5.9 | 12.0 | 19.5 | 53.9 |
   | Seconds stalled, of the first 120 | 10 | 21 | 31 | 42 | 82 |

   Even one gateway costs 1.5 to 1.6 s and not the manual's 1 s. By reading, the client waits for paced rounds of probes, before and after it gives up.
9. **A gateway that advertises a follower's address stops its clients' writes for as long as it runs.** The follower ignores the member's ID in the
   greeting and says that it does not lead. The client takes that for the leader's own refusal, and since the connection
   holds it never avoids the gateway. Nothing is logged. No answer is wrong.
10. **`--advertise` accepts addresses that no client can use**: `0.0.0.0:P`, `:P`, and a port that is empty, `banana` or 99999. With `banana`,
    the one tried on a cluster, it was listed and clients went round it. Also, the manual sent readers to `fleet.md` for how many gateways to run, which did not mention them.
11. **A replica can list a gateway that cannot yet carry its requests.** `TestGatewayLimits` froze a new replica as soon as it listed the
    gateway, which then hung up. By reading, a gateway that announced itself before `init` learns the replica's ID only from its next answer, within 50 ms.
    A client would go round it, so the test now waits for a first lookup.

Findings 8 to 10 were fixed in the product, and `TestDetours` passes unchanged. After one silent gateway a client now goes to the replicas,
and tries the gateways off the requests' path: with eight, its first call took 1.3 s. A connection to a gateway has a protocol name of its own, on which
a replica hangs up. `--advertise` is checked. Finding 11 was [fixed later](../bugs/KB23.md).

12. **Calls stayed on a frozen follower until their time was up**, while later ones were answered by another. One clock served all of a lane's
    connections, so once another kind of call had changed the way, each answer there hid the silence of the old one.
13. **`Timestamps` and `AllocateIDs` outlasted `Timeout`.** It ran from when a request left, so five callers with 2 s ended after up to 10 s. By reading, 5e95b76 did the same.
14. **A watch took twice as long to leave each frozen follower as the one before**: 8.6 s at the sixth freeze. A move cost ten successes, and a whole stream counted as one.
15. **A client dialled a dead replica six times a second**, where the deleted test allowed five.
16. **One search for a linearization did not end in its minute**: lane 1 of `TestGateways/5`, seed 13001, with the machine's load at up to 70. The result was *unknown*, not *illegal*.
    The other lanes passed, and so did that lane's `epoch`, `position` and `minority`. A wrong history can also take that long, and the record is not kept, so **it stays undecided**. [KB13](../bugs/KB13.md) has what followed.

Findings 12 to 15 were fixed in 9b71b39, and their tests pass unchanged.

## Can it fail?

Besides 40 doctored records, the first eight planted bugs were run against it with `test/planted/run`.
Each is also caught by the test that its patch names.

| Planted | Independent check |
|---|---|
| Reading without ReadIndex; forgetting a gap's floor; replaying payloads; voting from an old disk | `TestMap`, short |
| Resolving past an open transaction | `TestFeeds`, short |
| Dropping a range in transit | Missed by the short run. Caught with `-rounds 1`, after the stores were given long transactions |
| Answering from a half-built index | Missed by the short run, probably since it ends before a snapshot. Caught with `-rounds 1` |
| Acknowledging before the sync | **Missed**: a killed process keeps the page cache |

The additions for 028df9f were tried on changed copies of the product, once each, with three replicas and seed 9000.
These changes are not kept in `test/planted`.

| Changed | Independent check |
|---|---|
| A streamed lookup joins the barrier of an earlier one that is unanswered | Caught by the short run: `epoch`, `linearizable` |
| A connection's answers are matched to its requests by order | Caught by the short run: the ballast's verdicts, and `linearizable` for IDs and timestamps. Also with the delay below |
| A recovering replica greets a learner that is not committed, as it used to | Caught with `-rounds 1`: two processes had one ID |
| Each entry's answers are delayed by up to 3 ms, which is allowed | Passed, as it should |

The checks of gateways were tried in the same way, with the short run except for `TestTrials`.

| Changed | Independent check |
|---|---|
| A gateway answers a lookup from a copy up to 0.3 s old | `TestGateways`: `epoch`, `linearizable` |
| A gateway says *saved* when it loses its replica | `TestGateways`: `epoch`, `linearizable`, `wide size` |
| A gateway does not check whose reports it passes on | `TestGatewayRoles` |
| The Go client never uses a gateway | `TestGateways`: no traffic |
| The Go client never returns to a gateway | `TestTrials`: no return in a minute |
| The Go client takes every trial for a pass | `TestTrials`: a later call took 1.4 s |

## After the round's last fix

A language model that wrote none of the service ran the whole check once on 5e26d07, unchanged, with seed 13004 and `-rounds 1`.
It passed every test, through 223 faults.

## With orders, clean stops and the parallel frontier

Extended, run and reviewed by a language model that wrote none of the service. The labels below are its own. It wrote the new
checks from the documents, with the Go client's code for orders in view, and read the replicas' only after the first failure.

| New since bf9db47 | Covered by | Not covered |
|---|---|---|
| P13, orders | `TestOrders`, new: every fault of the replicas, and those of clean stops | Recreations; orders in a snapshot; whether *outdated* had a cause; a store's life; the planner |
| P10, a clean restart beside a dead replica, and copies of sealed disks | `TestCleanStops`, new | A stop during a change of members; `member move`; `force-recover` |
| The event loop and the rule for sending | Every test, for right answers and progress. `TestGatewayLimits`, for a connection's credit | When a message is sent; leaving a slow gateway |
| P2 and whole splits, with readers inside an entry | The lanes and the field, unchanged | No run requires that a read fell inside an entry |
| P7 to P9, with the frontier in zones | The feeds' tests, unchanged | Several zones: the map starts with 60 regions, and a zone takes 4,096 pieces |
| One rule for fencing stores; starts after a restore; stores' allowances | Nothing here | All. The product's own tests cover them |

P4, the sync in P1, and the latencies and memory in P9 and P11 are still not checked.

### Runs

All have `-rounds 1`, on 4 to 10 cores of a busy machine. Each new seed was chosen beforehand and run once. The repeats were made to find a cause, and then to test its cure.

| Product | Seed | Run | Result |
|---|---|---|---|
| 5c058dc | 14001 | The whole check as it was | **`TestTroubleElsewhere` failed: finding 17. `TestGatewayLimits` failed: finding 18.** The rest passed |
| 5c058dc | 14001 | `TestTroubleElsewhere`, 24 repeats | **One failed: finding 17** |
| d0ccf13, with tracing | 14001 | The same, 30 repeats | **One failed: finding 17** |
| c4549ea, with tracing | 14001 | The same, 42 repeats | passed |
| cbf3476 | 14002 | `TestCleanStops`; `TestOrders` | passed; **failed through a mistake of the check: finding 19** |
| 8e2c108 | 14001 | `TestTroubleElsewhere`, 90 repeats | passed |
| bbf5b6d | 14003, 14004 | `TestCleanStops`, 40 faults; `TestOrders`, 124 faults and 6,859 orders | passed |
| a8cfe0c | 14005 | The whole check, 305 faults | passed |
| ad5c16a, the same product | 14006 | The whole check, 305 faults | passed |

The short check passed on two cores in 87 s, and its new tests under `-race`.

### Findings

17. **A subscriber lost changes, or got a key's changes out of order (P7)**, in 3 of 55 runs. Each time it had a wide range and was held by a lost store while
    shards moved. The trace shows the cause of one: a reader passed a change that another import had appended behind a gate. Its own keys moved to that
    import 1.6 s later, it read history only as far as the gate, and went on in the log from beyond the change. Gates came with ad1afe2, so no release has this.
    c4549ea fixes it. All 132 repeats since have passed. With no cure, all three failures would fall among the first 55 runs about once in 40 times. **The short check never showed it.**
    A second path of that kind, when a server lets go of keys, was then found by its author's reading and fixed. f11c86c tests it.
18. **A gateway no longer reads 100 long lookups from one connection**, so `TestGatewayLimits` waited in vain. The manual now gives that limit, 132 KiB.
    **The test was changed**: it spreads the same lookups over more connections, keeps both counts, and also requires the new limit.
19. **Two first drafts of the orders' check asked more than the manual promises**, and were corrected after they failed. Both show something that a user might not expect.
    An order that is *cancelled* names its present step whether or not that happened. And a move goes on under the new version if its region splits just after a step,
    where a split just before would have outdated it.
20. **`RunStore` can decline a step that has happened**, by reading: after a restart, if the order is cancelled and the effect is not yet in the map. The order
    is then *cancelled* where it would have been *done*. Nothing happens twice, and the check does not tell the two apart.

| Changed in a copy of the product | Short check |
|---|---|
| An order survives any change of its region's epoch; one that was delivered is cancelled at once; one is added at a stale epoch | Each caught by `TestOrders` |
| `believe-a-spent-seal` | **Missed twice**, and then caught by `TestCleanStops`. At first no sealed copy met a witness that had seen its later life. Then the healed cut delivered the dead leader's messages, which brought that witness up to date |

### Tests that their authors changed

Compared by reading, against bf9db47.

| Test | As strict? |
|---|---|
| The rebalancer's `TestPlans` and `TestApplySkipsChangedRegionsAndStopsAtAFailure` | **Weaker.** The new planner's tests had no plan for a range, no cut at `--max-moves`, and no failure while applying. They allow 10% more bytes than the least, not 5% |
| `TestDeposedStoresThatReturnDisturbNothing`, `TestDeposedStoresLeaveNoListsForMovesToSearch` | **Weaker**: a stream with many deferred ranges now passes, where none might be left |
| `TestAnAttachCostsOtherKeysNoLookup` | **Weaker**: its successor has no attach under way |
| `TestEachWatchIsTheMinimumOverItsOwnStores` | A little weaker: exact after several ticks, not one |
| `TestBatchesNeitherQueueForTheFrontierNorWaitBehindScans` | **Weaker**: its successor has no scans |
| The pacers'; `TestAReplicaKnowsTheSlowestPaceOfItsGateways`; the budget's rounds that wait for a lock | Gone with their designs. Nothing tested how the network's wait, which replaces the pace, is measured |
| `TestEachRoleMayDoOnlyItsOwnWork`, `TestMovingToANewAuthorityShutsAHolderOut` | Rightly changed: HTTP answers 403 without a certificate, since probes need none. `renewal_test.go` requires that a dropped authority's holder is cut off |
| The tests of fences; `TestNamedSubscribersAfterARestore`; the consensus simulation; formats and upgrades | Stricter |
| `TestAnyInterleaving` | Yes. It has more kinds of step, so a seed gives another schedule |
| The alerts' | Yes, at a scrape of a minute. The alert for gateways is now looked for after 6 minutes, not 2.5 |
| The dashboard's health, `TestRebalanceEvensOutAndDrains`, the refusals of a move, the socket's order of writes | Moved, and as strict or stricter |
| `TestAReplicaMovesWithItsFolder`, new since bf9db47, and changed after it failed once | Yes: it asks again only after `ErrNotLeader`, and requires the same outcomes |
| `TestAGatedChangeIsGivenOnlyToCursorsThatRequireIt`, also new | Rightly changed with finding 17: it had held the wrong rule |
| The command line's, the browser's, the other feed and gateway tests, the planted patches | Yes |

Their authors then answered all but `TestAnAttachCostsOtherKeysNoLookup`, which is about speed. The frontier's tests again require that deposed stores
settle, now after one more tick, and that each watch is exact in one round (b463348). `TestNoScanGoesAheadOfLiveEvents` is back (ad5c16a).
Plans for a range, their limit and applying (2976a18), and the network's wait (a8cfe0c), have new tests, which this review did not read.

## After the client's last change

Run and reviewed by another language model that wrote none of the service. The labels are its own.

**The whole check passed at fcffae5**: seed 14007, `-rounds 1`, 305 faults in 537 s, run once on 6 cores of a busy machine.

| Changed | As strict? |
|---|---|
| `TestDeposedStoresThatReturnDisturbNothing` (b463348) | Stricter than just before. **A little weaker than at bf9db47**: stores settle after one more tick and, with many regions, one scan. It now also requires that nothing is asked of them sooner |
| `TestDeposedStoresLeaveNoListsForMovesToSearch` (b463348) | The same: a bounded list may stay until the tick, where none might. Leaving must not alter it |
| `TestEachWatchIsTheMinimumOverItsOwnStores` (b463348) | Each admitted watch is exact in every round, also after more moves. The first 2,000 may take several rounds to be admitted, where they had one |
| `TestNoScanGoesAheadOfLiveEvents` (ad5c16a, which only adds it) | Yes, for one answer in the backlog's lane |
| `TestGatewayLimits` | Yes: both counts stand, and a connection's credit is new. It and its README say 128 KiB, the manual and the code 132 KiB. Either holds 8 of its lookups, so it cannot tell them apart |
| `TestACallOutlivesAConnectionThatCarriesNothing` (fcffae5) | Stricter: two dead connections, each within the same 10 s. **It also passes with the client of the commit before**, so it does not guard that fix |
| The race step's two groups | The same tests, flags and limits, under less load. Failures like the next one become rarer without being cured |

21. **`TestAWatchLeavesEveryFrozenFollower` failed once** at bbf5b6d, under `-race` at a load of 80 on 22 cores: 7.2 s at freeze 7, against 5 s.
    It then passed 24 of 24 on a quieter machine. **The cause is not established**, and what follows is from reading alone.
    - The watch, its patience and the ranking of replicas are as at bf9db47. The new wait for a ping is 10 s with this test's `Timeout` of a minute,
      so the topology's is unchanged. The new gRPC ping does not block, and closes a connection only after 10 s of silence, which no freeze reached. Neither is a likely cause.
    - As before, a watch that has moved once waits 1 s, and tries that get no response then wait 1, 2 and 4 s. It moves only if another replica ranks
      better, which takes an answered ping. So starved processes can pass 5 s with either client.
    - **One change could have added to it**: pings' answers now pass through one event loop for the whole process (cda67b9), which the parallel
      tests' clients share, with `TestGoClient`'s flood. Old and new were not compared under that load.
    - It was [measured later](../bugs/KB11.md): the test's own process stands still.

## Two failures under the race detector

At 8eb6113, with a load average of about 50 on 22 cores, two tests failed in the `race` step.

- **`TestANewImportDoesNotStartWhereAnotherIsHeld`** waited a minute for a change, for the second time. The first guess, that it was merely slow, was wrong: the wait began 8 s into the test. Eight copies at once all passed. With the process paused for 1 to 7 s, six of eight failed, each because the feed server gave way (`stuckAfter`) and ended the stream with `UNAVAILABLE`. The test's gRPC reader dropped that error. It now fails at once and names it. The test does not resume as a subscriber would, because the fake stores' `HistorySoFar` gives nothing, so it still fails on a machine that stalls for 750 ms.
- **`TestFloodOfReportsDrainsUnderOneLeader`** lost no report, but its leader handed over because its write to the shared disk was slow, as it should.

The step now runs these packages one at a time. That lightens the machine, and changes nothing in the servers.

The second guess, that other packages were to blame, was wrong too. On a quiet machine the first test failed again, and named this cause. It shared its process with 45 other parallel tests, and now runs before them. Which of the two conditions for giving way was met, a stuck beat or silent peers, was not established then; [KB12](../bugs/KB12.md) has the cause.

## After claims, vouching and sinks

Run by another language model that wrote none of the service. Besides `test/independent` and the simulator, it used a checker of its own, which is not in the repository.
That records what clients send and get back while real processes fail under load, and holds the record against the manual.

| Promise that is new or changed | How it was checked |
|---|---|
| Vouching for a sound disk loses nothing, and nothing expires | One dead and one crashed; all crashed, and the third returns on an old disk; one that missed the last writes is vouched for too. The usual checks of the map and feeds apply |
| A restored cluster hands out no timestamp or ID until every named store has registered, and then only higher ones | `restore` and `recover` from data that is 1 to 10 s old, under load. Each replica is asked before the naming, with one store missing, and after the leader is killed |
| Feeds from before a restore expire. With `--keep-feeds` they go on or expire, and never have a gap | Go and gRPC subscribers resume where they were. Stores really discard history |
| A sink misses nothing, keeps each key's order, and sends a marker only after all that it covers. A second one takes over | Two folders and two webhooks, with and without contents, read by the manual's rule. Sinks are killed, stopped, and frozen and replaced. Webhooks refuse, hang up and answer late. A dropped request or file makes the check fail |
| A slow server costs time, never a right answer | Starved and delayed replicas and feed servers, and slow disks, also beside a kill or a cut |
| `TakeOverStore` fences the last process; a node is removed on its own word | Processes replace each other, and example nodes are drained and removed, under faults |
| A loaded cluster upgrades from 30a1359 | In the changelog's order, with faults after every step, and one replica going back |
| A key's changes keep their order while shards move | `hot-range-order`, and a variant with 600,000 regions, six hot ranges and faults, on three cores |

**No run showed a loss, a wrong answer or a gap.** One pass is 13 jobs, and takes 7 minutes on 7 cores of a busy machine.

| Commit | Seed | Run | Result |
|---|---|---|---|
| 8fc9270c | 5600 | Restores with sinks; the upgrade | Passed |
| 738ea04f | 5601 | One pass | Five jobs passed. Four failed since the checker gave `member vouch` a flag that it lacks, so they checked no vouching. In the outage that this caused, a sink outlived SIGTERM by 20 s. `hot-range-order` missed `converge_s`, with 25.6 s against 15, while other tests shared its cores |
| The code of 7a626591 | 5602 | One pass, with the flag mended | Nine jobs passed, and no limit was missed |

The other four jobs of each pass are the simulator's. All were void, since it was late on three cores, so they say nothing about speed. Their counts were all 0.

Not checked here: wrong clocks, peers' roles and swaps, surveys and restores of stores with claims, giving up keys, Kafka, and every promise of speed or memory.

| Test that was changed | As strict? |
|---|---|
| The feed writers' tries in `test/independent` (a4fa9df8) | On safety, yes. **A little weaker on time**: after a wait of 4.8 s, writes that take over 400 ms count as progress |
| `TestAReplicaThatIsCutOffSaysSoAtOnce` (738ea04f) | A first answer that says "serving" still fails. **A little weaker on time**: a replica that answers after only some cuts now passes |
| Large transactions in simulated stores (da0a76f2) | Yes: no check changes, and no load is lighter |

## After frozen states, copied reads and the new feeds (2027-01-08)

Run by another language model that wrote none of the service, with `test/independent`, the simulator, and an outside checker that is not in the repository.
The load average was 80 to 170 on 32 cores. So every run of the simulator was void, and says nothing about speed.

**No run showed a loss or a wrong answer.** The outside checker did fail when all disks were rolled back, and when a store broke its obligations.

| Promise that is new or rebuilt | How it was checked |
|---|---|
| Reads of frozen states, and copied reads, are fresh and exact | The checks of P2, P3, P5 and P6. *Slow servers*: leaders, followers, gateways and feed servers are delayed, starved, cut one way or given slow disks, beside kills |
| Announcements pass heartbeats, but not each other. Each report has one answer, and a region's newest is saved | *Backlog*: four reporters send bursts of 30,000 through 26 faults. A retried announcement may be outdated |
| A route cache that is filled by `Load` is never stale for good | Three caches load ranges throughout that run |
| P7 to P9 hold with standbys, relays, logs on disk and ranks | `hot-range-order`. *Hot faults*: 600,000 regions, six hot ranges in turn, eight faults and rewound subscribers. The checker's storms of feed servers, with long transactions |

Not checked: that no TLS session outlasts a certificate, how soon clients leave slow servers, stores that give false ranks, limits on memory, sinks, restores and upgrades.

| Commit | Seeds | Passed, or every count was 0 and every limit held | Missed |
|---|---|---|---|
| 54c277ab | 15100-15110 | The long check (305 faults) but for one test. The checker: plain, vouching, long transactions, shards under TLS. `hot-range-order`; slow servers | Findings 22, 23 and 25 |
| 3b18934f | 15107, 15200-15221 | `TestFeeds`, `TestGoClient`, `TestTroubleElsewhere`. The checker: members with and without TLS, nodes, wide reports, three runs of long transactions. Backlog; slow servers under TLS; two of three `hot-range-order` on two cores; one of two hot faults | Findings 24 and 25 |
| c8b43a9b | 15300-15313 | The whole long check (305 faults). The checker: plain, vouching, members with and without TLS, nodes, wide reports, shards under TLS. Backlog; slow servers under TLS; `hot-range-order` on three cores | Findings 25 and 26 |

22. **`TestGatewayLimits` counted two forwarded requests for one lookup.** A lookup that waits 10 ms is now followed by a probe, as the manual says. With the replica paused for 30 ms,
    13 of 14 lookups counted twice, and otherwise none. The test is unchanged, so it can fail on a busy machine.
23. **Three runs failed because the checker was out of date.** It called `RegisterStore` where the changelog now asks for `TakeOverStore` or `SetStoreLabels`, and spoke plain HTTP to nodes under TLS.
    Those calls were mended for the later commits, and no limit was changed.
24. **`hot-range-order` missed `converge_s`**, with 20 s against 15, while it used 1.9 of its two cores. Every change arrived in order.
25. **Hot faults missed `drain_s` in three of five runs**, with 26 to 30 s against 15. Every change arrived in order. In two, a store host kept the simulator waiting for 22 and 34 s.
    In the third, live subscribers stayed within 3.3 s, but those rewound by 30 s took 25.5 s to converge. They probably waited for history, which is not established.
    A fourth run, on two cores, **checked almost nothing**: three of the simulator's workers gave no answer for 90 s.
26. **A gRPC subscriber to every key fell 8.4 s behind (P9)** while a shard's holder and standby were both cut off from the other servers for 9 s. Go subscribers lagged 0.8 s.
    Its server had begun to capture that shard itself, but some keys still had no store after 6.7 s. Neighbouring keys had different stores, so it was probably still attaching thousands of ranges. Nothing was lost.

## After timestamp windows, rules and crowds (2027-01-08)

Run in the same way, at a load average of 40 to 330, so every run of the simulator was again void. The new checks were written from the manual, with the code in view.

**No run showed a loss or a wrong answer.**

| Promise that is new or rebuilt | How it was checked, under faults | What made the check fail |
|---|---|---|
| A timestamp is above all that were handed out before its call began | Go and gRPC clients ask every replica, frozen and cut-off ones too | No barrier, with a window of 3 s. **With the real 40 ms that bug was missed**, probably since the window ends before an election does |
| An acknowledged rule, setting or cordon survives, and every replica shows it | Each has one writer. A read must match a state from between its sending and its answer | Snapshots that lose them. That showed in reads only once some were left unchanged for long |
| A lease has one holder and never returns. A deposed planner adds and cancels no order | Four planners release the lease or let it lapse, and go on ordering. Stores check what they hear | Taking any lease's number; the same snapshots |
| `Sizes` is fresh, and exact at one position | Up to 16,384 ranges over 64 regions, which change in one report | Reading each range by itself |
| `Transactions` gives each whole, once, in commit order | Eight subscribers, four with only 512 KiB, against the stores' files | A spoilt record |
| P7 and P8 hold in a crowd | 58 subscribers to every key, on three to five feed servers. Some stall, or start in the past | Joining a shared stream at the wrong place |
| A sink misses nothing, and a marker follows all that it covers | Two folders and two webhooks. Sinks are killed, stopped, and frozen and replaced | Dropped files and requests |
| A loaded cluster upgrades from 30a1359 | Faults after every step, beside the checks of timestamps, transactions, crowds and sinks. Stores and servers start old; subscribers use the new client | |

Not checked: that plans obey rules and cordons, rules' expiry, moves by load, counts of regions at risk, `examples/raftstore`, restores, Kafka, wrong clocks, speed and memory.

| Commit | Seeds | Passed, or every count was 0 and every limit held | Missed |
|---|---|---|---|
| e07588fe | 16100-16126 | The long check, one round. `TestSeeds`, 0 to 9,999. The new checks. The checker: vouching, members, nodes, wide reports, long transactions, large values. `hot-range-order` on two cores; slow servers | Findings 27 and 28 |
| 1bc3e185 | 16200-16224 | The long check, one round. The new checks. The checker: members, nodes, long transactions, large values. `hot-range-order` and slow servers on three cores; hot faults on 16 | Finding 27 |

27. **Hot faults on three shared cores missed `drain_s` again**, with 23.8 and 71 s against 15. Every change arrived in order, but half or more of the hot writes were never made, and store hosts
    kept the simulator waiting for up to 20 s. On 16 shared cores it drained in 0.5 s.
28. **A subscriber with a `TransactionBytes` of 512 KiB did not catch up** after transactions that were held for up to 30 s. It was still 31 s behind, 30 s after the others had recovered. By reading, each
    new pass over the feed gains only that much. Nothing was lost. It is among the [known issues](../../README.md#known-issues), and that run was not repeated on 1bc3e185.

| Test that was changed | As strict? |
|---|---|
| `TestEarlierFormatsAreRead` (0df5d761) | Yes. A folder must still open at revision 2, and a restore above it. It fails if a restore leaves the revision alone |
| `TestLearnersReadAndAreNeverCounted` (0704b6b2) | Stricter: it adds a missed call, and drops nothing. Without the fix it failed only 13 of 21 runs |

## After paced moves of keys, and returning claims (2027-01-08)

Run in the same way, by another language model, with two to five cores for each job. The product's code is the same at ce887a53 and 1ae8a6a4.

**No run showed a loss or a wrong answer.** With a planted bug, in which a server resolves departed keys 2 s further than its log goes, the checker found 33,535 breaches of P7.

| Promise that is new or rebuilt | How it was checked |
|---|---|
| P7 and P8 hold while keys move between feed servers | Servers join and leave, while 16 subscribers stall for up to 9 s at a time. Also storms, long transactions and TLS |
| A group's part resumes from no later than was consumed. Its checkpoint never falls, and the lowest holds retention back | Four workers of six parts join, leave, vanish and stall. Two sinks share a webhook's three parts |
| A slow server causes no wrong answer | Replicas and feed servers run for only a tenth of the time |
| Departed IDs stay out, and both releases compact them alike | Mass evictions against a model, with one replica at 30a1359 and without. Backups at one position must be the same bytes |
| A region returns to its giver only if nobody took it | Only by the product's own `TestOwnership`, and `TestChaos` on new seeds |

Not checked: that plans obey rules, how soon parts move, Kafka, `examples/raftstore`, speed and memory. Only the product's own tests tried restores and wrong clocks.

| Commit | Seeds | Passed | Missed |
|---|---|---|---|
| ce887a53 | 17100-17229 | Fourteen runs of the checker. The long check's feeds and orders, one round. The tests of upgrades, formats and ownership. 24 seeds of `TestChaos`; a time limit ended ten more unjudged. `TestSeeds`, 171,000 to 173,999 | Findings 29 and 30 |
| 1ae8a6a4 | 17301-17409 | Five runs of the checker. The tests of upgrades, formats and ownership. Nine of ten seeds of `TestChaos` | Findings 30 and 31 |

On three cores, twelve runs of `hot-range-order` drained in 0.12 to 0.93 s, and four with faults added in 0.13 to 4.1 s. No change was missing, skipped or out of order.
All were void, since the simulator was late, so they say nothing about speed.

29. **The checker said that two releases' backups differed.** It was out of date: 30a1359 ends a backup with 45 bytes for the asker's clock, and the checker expected those from the newer release.
    All that came before was the same. It now removes exactly that ending, and the same seed passed with 17 sets of backups.
30. **Finding 28 came again in both loaded upgrades.** The subscriber to all written keys with a `TransactionBytes` of 512 KiB was still 54 and 51 s behind, 30 s after the last fault.
    What it had been given was right, and every other check held.
31. **Seed 17401 of `TestChaos` did not recover in time**, with ten clusters at once on three cores. The operator's last status call reached no replica, but the one made for the failure's
    report said "Healthy", and the record had no violation. Starvation is the likely cause. That is not established, and the seed was not run again.
