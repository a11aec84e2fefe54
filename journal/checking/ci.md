# CI in lanes

**Problem.** CI took 42 minutes on 32 cores. Its eight steps ran in turn, and most of their tests wait for processes and timers, so the machine was mostly idle.

**Chosen.** Each step prints jobs, one command a line, and `xargs` runs them in lanes of four cores, each with its own `GOMAXPROCS` and temporary folder. A free lane takes the next job,
so no table of times has to be kept.

| Change | Why, and what it took |
|---|---|
| Race binaries are built once, list their tests, and are dealt into shards | Hand-kept lists go stale. The longest shard that passed took 223 s, where the step had taken about 17 minutes |
| A planted bug is an overlay (`go test -overlay`) | A scratch copy needed `-trimpath`, and so another build of everything. With each baseline run once, the step went from about 9 minutes to under 2 |
| The linters and generators are installed while the first jobs run | From empty caches the first job began after 85 s |
| Generated code is checked on a copy | Other jobs are compiling the tree |
| Tagged tests are found by their tag | Before, one ran only if its name also said `Upgrade` or `ThirdParty` |
| Temporary folders are in memory, but for the README's command | Lanes would share one disk's syncs. This is a precaution, and was not measured by itself |
| A failing control fails the known cases | It was only printed |

The changes were timed together. The old steps' minutes are estimates from their packages' times.

## Runs

Each was from a fresh clone with empty Go, linter and npm caches, on 32 cores, under `nice`, beside other work. Chromium and ShellCheck were there already. None was made on an idle machine.

| Tree | Load average | Time | Failures |
|---|---|---|---|
| The first runner, on 30a1359 | 52 to 171 | 15 min 2 s, with 190 CPU-minutes | `TestGatewayFeeds` |
| With this release's changes half merged | 95 to 391 | 19 min 35 s, with 229 CPU-minutes | `TestGatewayFeeds`; two tests [since steadied](stalls.md); a row missing from the manual; the planted `node-5-forget-writes-in-doubt` went unseen |

The longest job is the README's command: 683 s and 974 s. It goes first, and is the floor on the whole. If it outgrows the budget, give it a wider lane.

In the first run three of `test/independent`'s clusters, of a dozen processes each, shared a lane that other work was using too. The writers of `TestGatewayFeeds` took up to a minute between faults,
and at last longer. No check of safety failed. The cause was [starvation](stalls.md#starvation). Each test of that package, and of `internal/sim`, now has a lane to itself, with the same limits, and its subtests take turns there. The lane did not save it in the second run. Alone on five cores it passed in 11 s.

## Not chosen

- **A `spoil` tag in place of `-race` for the packages that only compute.** It would save the most CPU, but checks less, and 32 cores did not need it. Two cores would: at 190 CPU-minutes a whole run takes them over an hour and a half.
- **`-short` for the README's command.** It would check less. The command has a longer `-timeout` instead. On two cores it took 20 minutes, 704 s of them in `./test`, and only the missing row failed it. The steps `known`, `thirdparty` and `generated` passed on two cores; a whole run there was not made.
- **A `go test -run` for each shard.** Each would link its binary again.
- **Building at the lowest priority.** Beside other load the builds, and so every later job, would starve. They run five steps lower.

## The longest jobs first

A later run took 20 min 51 s and 237 CPU-minutes, at load averages of 80 to 200. The README's command took 977 s, and reached `./test` only half way through. A race shard of the consensus simulation took 625 s,
and began after 543. Those shards and the region tree's now go before the other race jobs. The command stays whole, since CI is to run it as the README gives it. The gain has not been timed.

## With replicated stores

A run at load averages of 60 to 360 took 23 min 35 s, where one before these tests had taken 13 min 20 s. The README's command took 1,358 s, 120 of them in a test that failed, and one race shard of the
consensus simulation 1,108. The nine Raft stores took only 31 s, or about 100 under `-race` on two busy cores.

They, `TestChaos` and the dashboard of 600 stores now share a shard with no other test. The packages with the longest race jobs have shards of half the size, and the two models go early with them.
Every `go test` has 30 minutes, through `GOFLAGS`, but for a planted bug's five. None of this has been timed, and no run was made on an idle machine.

## Lanes by kind of job

**Problem.** A run took 18 minutes on 32 idle cores and 44 on busy ones, so it was run late and seldom. The README's command waited for one package of 129 files. And a job that only waits
held four cores: the known cases of `core` used 92 CPU-seconds in 363 s.

**Chosen.** `test/` is divided by area. Each job has a kind, and each kind has its own lanes, which overlap. Jobs that only compute run at a much lower priority on all cores, and so take what the others leave.
Every job now prints its CPU time.

| Runner, on 16 cores of a busy machine | Result |
|---|---|
| Four lanes of four cores, with `test/` divided | Stopped after 1,017 s. Of the race shards it had done little but the consensus simulation's |
| Lanes by kind | 1,140 s. All 439 jobs passed, with 267 CPU-minutes: 88% of the cores' time, not counting the builds between the jobs |

| Where that went | CPU-minutes |
|---|---|
| The consensus simulation under `-race` | 79 |
| Other race shards | 105 |
| The README's command | 37 |
| Planted bugs, and their tests without the bugs | 21 |
| Upgrades, third parties, known cases, linters and the other modules | 26 |

So the run is now bound by CPU. With this release's new tests it had 475 jobs and 312 CPU-minutes, and took 1,543 s on 16 cores beside other work. On 32 idle cores that is
about eleven minutes by arithmetic, and over the goal of ten. No such run has been made.

| Change | What it gains by itself |
|---|---|
| Jobs are dealt in the order of their packages, not as those are linked. Simulations have shards of four tests | A shard of 746 CPU-seconds had begun at 912 s, and was the last to end. The gain was not timed |
| Listing a race binary's tests sets `atexit_sleep_ms=0`, and packages are listed side by side | Such a binary sleeps a second as it ends, and a hundred were listed in turn |
| The two models' own test files are built without the detector | They have no goroutines, and the product's code that they call keeps it. The consensus model took 82 CPU-seconds, as it does in a plain build. It was not timed with the detector |
| The six searches of `TestNoIDReturnsAtAnOlderVersion` run side by side | Its shard was 153 CPU-seconds, most of them on one thread, and took 489 s at the low priority |
| `test/ownership` runs at least six tests at once | They wait about 1,000 s in all: 256 s with four at once, and 143 with twelve |
| The known cases are dealt by bug, five to a job | The longest job of them had taken 363 s |
| The consensus simulation's tests run side by side, not only each one's seeds | 121 s on eight shared cores, with 427 CPU-seconds. It had taken 227 s on four, and over 600 in a run beside other work |
| A planted bug's run stops at the first failure | Not timed |
| A package builds each example once | `test/ownership` had linked one 14 times or more |
| The simulation's `must` calls `Helper` only on failure | 6% of a plain profile of the seeds |

**What failed.** At first three crowding jobs and eight that wait shared 16 cores as equals. `TestCleanStops` needs three cores under `-race`, and then takes 51 s. It got 1.2 and took 123 s, and in the next run,
beside other work, it got one, and a replica did not catch up in time. Crowding jobs now go first, and both kinds have fewer lanes.

That was not enough: it failed again with first claim on its cores. Its log showed why. Under `-race` its load keeps applying about two thirds full, on one goroutine, and the test is too short for a snapshot.
So a restarted replica replayed the whole log at 74 entries a second while that grew by 45, and a minute did not suffice. The earlier runner left most cores idle, and the others were then quicker. This test and `TestMap`,
which has the same load, now run last, on an idle machine, with their limits unchanged. That adds about a minute. The cure in the product would be a snapshot that is due by the time spent applying, and not only by bytes.

CI also dropped its `-timeout` when the README did, and that run lost the simulation to Go's ten minutes. It has thirty again.

On eight seeds of the consensus simulation under `-race`, which took 38.7 CPU-seconds, `GOGC=400` took 38.9, one thread 37.6, and leaving the simulator's own code uninstrumented 36.8.
The profile is flat: the detector's reads and writes are half of it.

**Not chosen.**

- **No pinning at all.** A local cluster that sees enough cores binds its replicas to the first of them, so all clusters would meet there. A lane of eight cores moves them apart.
- **Starting the tests before `grpcurl` and Debian's programs are there.** The manual's test leaves out a block whose program is missing, so it would check less and not say so.
- **The consensus simulation with spoiled slices but no detector.** It would save about 70 CPU-minutes, or two minutes of 32 cores, and each of its worlds runs on one goroutine. It would still check less.

**Two cores.** Plain `go test` was tried only in thirds, on pairs of cores that other work halved at least. There the consensus simulation reached Go's ten minutes. It needs 427 CPU-seconds, so two idle cores
should do, with little to spare. `internal/sim` took 375 s, and no other package over 290. Five packages of `test/` were not tried.

`.ci/quick` finds the affected packages with `go list`. Go's test cache would need an earlier run of the base, and does not see the programs that a test builds.

The known cases now run on the shared harness. Those of restores take no `Rig`: it fails a test whose process ends by itself, as a refused store rightly does, and a case would then have gone on failing after its fix.

## Whole runs, and what failed in them

Each was from a fresh clone with warm caches. All but the last two had other work on the remaining cores.

| Commit | Cores | Result |
|---|---|---|
| 46a63268 | 16 | Passed in 1,140 s |
| eba54bc4 | 16 | Four jobs failed, as above |
| 78ef4b5b | 16 | Stopped. The build cache had been trimmed under it, and a test killed a removed store that had already exited |
| 1de216db | 28 | Stopped at `TestCleanStops` |
| 4df79716 | 28 | 763 s. One job failed, on a true data race in the simulator's report |
| 0af194a4 | 28 | Stopped. The removed store again, at a second place, and a test that took a repeated change for a second one |
| d5624c1f | 32 | Stopped. A test asked a restarted replica before its port was open. A start before that one ended after 6 s with no job and no message, which was not traced |
| 19517822 | 32 | Passed in 670 s, with 278 CPU-minutes |

The three faults of tests were races that the old runner's idle cores had hidden. Each now waits for the event itself, or counts distinct changes, and none has a longer limit.
That almost every run found a new one suggests that more are left. Three passes in a row have not been seen.

## Less work, and two more causes of failure

| Change | CPU-seconds before | After |
|---|---|---|
| The consensus simulation runs with spoiled slices and checked pointers, and under the detector for two seeds of each kind | 3,839 | 402, and about 60 |
| Each earlier release is built once, without `-trimpath`, so from the libraries that are compiled already | 1,515, with empty caches | 602, with seven more tests |

The first was declined above as checking less. But a world has one goroutine, and the packages that it runs start none, so all that the detector can find is what worlds share in package variables. Any two seeds show that.
The figures are from one whole run each, beside other work. A run fell from 303 CPU-minutes to 223, though it had 105 more tests. It is now bound by the lanes of jobs that wait.

| Failure | Cause |
|---|---|
| `TestKafkaIsTriedAgainAfterAnErrorThatCanPass`, 5 times in 2,880 | The Kafka client kept a sequence number across an epoch. Its later release failed none of 4,320 |
| `TestEarlierFormatsAreRead` hung | Another test listened at an address that a restored sample had for its old cluster |
| `TestGatewayFeeds`, beside eight other builds | The feeds' backlog under moves, as under [starvation](stalls.md#starvation) |
| `TestSlowServersGiveRightAnswers` and `TestAFleetSlowsItsOwnServers`, at the same moment | Both clusters had no leader for 10 s, after syncs of up to a second. The first then failed in the same way under `-race`, with its files in memory and no other work, at a load average of 450: the last scan of the map had no answer for 10 s. So it is not the disk. They had taken 13 to 19 s, and now take 27 to 111. Ten starved runs passed. See [below](#the-simulators-tests-on-a-busy-machine) |
| `TestThirdPartyTableIsAlwaysTheRangeAtOneTimestamp` | The test took its last reading before its background reader had stopped |
| `TestConsumersThatReadNothingHoldUpNoOther` | A feed server that was short of cores gave way, and the test took the repeat of a change for a third. It now compares the distinct keys |
| `TestAHotRegionOfRealNodesIsSplitAndSharedOut`, under `-race` | The planner moved a piece 120 s after the split, just past the test's limit. Presumably its four writers offered no steady load, as with [PL23](../bugs/PL23.md); that was not traced. It now runs as a crowding job, with the same limit |

| Commit | Cores | Result |
|---|---|---|
| 7ac47e74 | 32, shared, empty caches | 930 s. `TestGatewayFeeds` |
| 51a4c7c7 | 16, empty caches | 1,290 s. A file's format |
| 1fcebce4 | 16 | Passed in 1,123 s |
| 543ed90a | 16 | A test did not compile after a merge |
| 3c7fb90e | 16 | 1,260 s. The simulator's two tests, and a program that built only on Linux |
| d1a8a497 | 16 | The table's test, and one that took `s3://` for an unknown scheme |
| aceaaa0e | 28 | 860 s, with 272 CPU-minutes. A file's format |
| 8ac217e2 | 32, idle | Stopped at 540 s. The last two tests above |
| a9ea3ef9 | 32, idle | `TestSlowServersGiveRightAnswers` |

## Crowds after the job that spreads

Crowding jobs now start once `go test ./...` has ended. The first run with that, on 28 cores with empty caches, took 930 s. The simulator's tests passed, and one test of 520 jobs failed: it took a restarted replica for a follower, though that had won the election that its own start caused.

Its jobs took 17,400 CPU-seconds, besides building. That alone is 545 s of 32 cores.

| Jobs | CPU-seconds |
|---|---|
| `go test ./...` | 3,254 |
| Planted bugs | 956 |
| The tests that catch them, run again without the bugs | 1,050 |
| Third parties' programs; upgrades; known issues | 885; 859; 576 |
| Vetting for another system | 458 |
| All others, most of them under the race detector | About 9,400 |

The third row repeated what `go test ./...` had shown, and is gone. It would have noticed a test that fails only when it runs alone, as `test/planted/run` by hand still does.

## The simulator's tests on a busy machine

They were run under `-race` on two cores, beside 30 or 40 busy loops. That gave three failures, all the simulator's own.

| Failure | Cause | Change | Result |
|---|---|---|---|
| `TestSlowServersGiveRightAnswers`: the last scan took over 90 s | It made a new client for each of 256 districts, and so a thousand TLS handshakes. Each also had only its first 10 s to connect in | Each scanner keeps one client | On two idle cores the last check fell from 37 s to 8, and the run from 110 CPU-seconds to 53. Three starved runs passed, and two of `TestAFleetSlowsItsOwnServers` |
| `TestEveryEventOnOneMachine`, in two runs of two: no leader, for good | Events ran by the clock alone. A replica was rolled back before the wiped one had been refilled, so a majority had lost data, and the cluster rightly refused | A fault of replicas waits for the events that the workload ends before it, and a lost disk for the refill of the last | It then failed once more, as in the next row |
| The same: the last scan had no answer for 10 s | It began as soon as the killed replicas' processes had been started, and they were still catching up | A check of the map waits until they serve, and is made anew if an event takes them away. `replica_return_s` still judges their return | Three starved runs of three passed. A tester found that a fault which had waited was cut short. With that mended, this and the first test passed one more each |

The suspects were wrong. A lane of eight cores pins nothing, and the starved replicas kept their leader all through the last check. With every sync and write held for 0.3 s, a killed leader cost 2.2 s, and with 1 s it cost 6.1, in one or two terms.
The failure with no leader for 10 s on a real disk was not seen again. Its syncs of a second would explain it only with an election just then.

| Commit | Cores | Result |
|---|---|---|
| 6bd8a1c6 | 16 | 1,273 s. A gateway used its link before that was set, which could crash it. A test of consensus lost its leader to a joining member's election. A restored sample found another test's server at its old address |
| 2e80b63b | 16 | 1,388 s. A data race in the stores' kit, and a feed server's division by zero, both new |
| 36c01b0b | 16 | Passed in 1,356 s |
| 0a655525 | 30 | Passed in 879 s |
| 39c99609 | 32 | 800 s. Local clusters now draw from ports that no sample has, and one drew MinIO's, which listens on 127.0.0.1 whatever address it is given |
| 607aebd6 | 32 | Passed in 789 s |

## One stage in place of three

**Problem.** A run was three stages in turn: `go test ./...`, the crowds, and two tests on an idle machine. On 16 busy cores the first took 626 s, of which the consensus simulation alone took 583.
The whole took 1,599 s, with 15,900 CPU-seconds in jobs.

| Change | What it gains by itself |
|---|---|
| `go test -exec` lowers the priority of the packages that only compute, and the crowds start at once | Not timed alone. They had waited 632 s |
| `TestCleanStops` and `TestMap` are ordinary crowds | The last stage, of about a minute. Snapshots are now due by the time spent applying, and the first passed three times on 1.2 to 1.5 cores |
| A lane that waits for every two cores, not three for eight | Not timed alone. Each such job uses about one core |
| Packages with no goroutine or lock run with spoiled slices and checked pointers, in place of `-race`. The simulation of feeds does too, but for its concurrent test and ten seeds | The region tree fell from 274 CPU-seconds to 43, and that simulation from 616 to about 450 |
| The two models run once. They have neither slices to spoil nor pointers to check | About 170 |
| `GOGC=400` for jobs that compute | Plain: the region tree 70 to 34, the simulation of feeds 74 to 47, the state 34 to 24, the map 40 to 30, the planner 24 to 17. Compiling gains 7%, and the consensus simulation nothing |
| The same in the program that replays old logs | 4.0 to 1.1 for ten logs, with fewer threads too. It runs 300 |
| `regexp` is built without the detector | Parsing command lines was 11% of the tests with processes, and its patterns most of that |
| Earlier releases are unpacked at one path, so Go's cache knows them | About 120 for each of five builds, but only once they have been built on that machine |
| Only the step `lint` vets, and the SDK's plain tests run once | Not timed |
| Planted bugs and other systems' vetting come early, and the smallest jobs last | One planted bug had been the last 113 s |

**What failed.**

- **Not checking libraries' pointers.** With `regexp` it saved 18% of a shard. But a generic function that hides a pointer then crashed a sound test.
- **`GOGC=400` with no limit.** What is allocated during a collection counts as live, so a starved collector sets each goal higher than the last. The consensus simulation reached 88 GB. With `GOMEMLIMIT` it stays at 3.
- **Looking for one costly function.** The profiles are flat. The kernel has 30%, mostly in switching threads, and the detector 20%. An idle replica's audit of its index is 5% of its time, and stays, since tests rely on it.
- **Old releases without optimisation** compile 30% faster, but are not the programs that were released.

**Two cores.** Plain `go test ./...` passed at d55206f4 in 41 minutes, on two cores of which other work took a quarter. The longest packages were the consensus simulation with 390 s, `internal/sim` with 311 and `test/ownership` with 306.

| Commit | Cores | Result |
|---|---|---|
| d55206f4, before these changes | 16, shared | 1,599 s. Three tests that [a busy machine failed](stalls.md#beside-other-work) |
| 044f3cce | 16 | Stopped. Eight planted bugs named a package that had moved |
| 897cdc1e | 16, beside work on the others | 1,232 s. Two more such tests, [a new check](../bugs/SK8.md) that was a race, and a program that built only on Linux |
| c21c0cb8 | 16, beside work on the others | 1,195 s. A known issue's ID was not bold, and `TestAFleetSlowsItsOwnServers` [again had no answer](stalls.md#beside-other-work) to its last scan |
| 516ae91b | 22, beside work on the others | Passed in 903 s, with 240 CPU-minutes. One crowding job had the last 80 s to itself |
| 6838cbd2 | 16, beside a load on the others | 1,037 s. A browser's test assumed that two subscriptions could not get the same checkpoint |
| 66cace1a | 32 | Passed in 488 s, with 206 CPU-minutes. The caches were warm |
| 73a54814 | 32, beside 16 busy loops | 834 s. [Five tests failed](../bugs/CI3.md) |

The run is now bound by CPU. Building takes about a fifth, and tests that wait use more the longer they are kept waiting. `.ci/quick` was not timed.
A change that reaches the program has it run all the tests with processes, of which `test/ownership` alone takes 143 to 306 s.
