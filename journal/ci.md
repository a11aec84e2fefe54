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
