# Serving thousands of subscribers from one log

Every figure here was taken on one 32-core machine that was busy with other work (load average 30
to 65, unless stated), one run each. They compare options; they are not the product's figures.

## The problem

3,000 subscribers that each take 5,000 writes a second are 15 million deliveries and about 2 GB a
second, on a machine whose first duty is heartbeats. A queue for each subscriber copies and encodes
everything 3,000 times, and lets a stalled one use up memory.

## What was built

- **Blocks sorted by key.** The changes of 10 ms, or 512 KiB, are encoded once and sorted by key,
  each key keeping its order. Any range's share is then one run of bytes, found by two binary
  searches. Narrow and whole-keyspace subscribers take the same path.
- **The encoding is protobuf.** A run of changes is a valid `SubscribeResponse`, so gRPC, the framed
  protocol, relays and the disk share it.
- **One floor for each subscriber keeps P8.** Nothing at or before it is sent, whatever the log
  repeats. That one rule covers resuming on a server that is behind, a change of upstream, and
  falling back to history.
- **Resolved timestamps for a reader that is behind** need no record of past frontiers. Each block
  knows the oldest timestamp in itself and all later blocks, and a reader is resolved to just before
  that, or to its range's present timestamp if lower. So a slow reader records progress as it goes.
- **Only what a connected cursor needs goes to disk.** `firehose` would otherwise write tens of
  megabytes a second for each server to the disk that the replicas sync. This was reasoned, not
  measured. The cost is that a subscriber that was disconnected turns to the stores sooner.
- **History is read in shared rounds** of bounded size, sorted by time. A reader's place is only a
  timestamp, so one that stalls holds no turn.

## gRPC against frames

`go test ./internal/feed/server -run '^$' -bench Transports -benchtime 300x -count 3`: 750
subscribers, 2,000 writes a second, a flush every 37 ms, CPU of both ends, load average about 4.

| | CPU for each delivery |
|---|---|
| gRPC, with the generated client | 2,786, 2,871, 2,997 ns |
| Frames, with the Go client | 620, 621, 639 ns |

The Go client uses frames. Decoding takes 16 ns a change and allocates nothing, so nearly all the
rest is the cost of a message.

## How often to flush

750 subscribers, 5,000 writes a second, one server:

| | Server | Load processes | Delivery p99 | Resolved lag p99 |
|---|---|---|---|---|
| Every 37 ms | 0.58 cores | 1.99 | 63 ms | 145 ms |
| Every 75 ms, and the cheaper order check of [feed-checks.md](../simulator/feed-checks.md) | 0.50 | 1.28 | 98 ms | 173 ms |
| The same, every process with `GOMAXPROCS=3` | 0.33 | 0.72 | 98 ms | 177 ms |

The first guess was that copying would dominate. In the first row it was 6% of the server's CPU; the
`write` call was 45% and Go's scheduler 30%. The period now grows with the number of subscribers,
from 10 to 75 ms.

One server with 1,500 such subscribers (`experiments/feedshapes/one-server.json`) made 7.5 million
deliveries a second, about 1 GB/s, on 0.74 cores, with delivery p99 98 ms and lag p99 182 ms.

## Slow subscribers

`slow-none.json` and `slow.json` in the same folder: 100 subscribers at 5 MB/s each for 80 s. The
second adds ten that read 100 changes a second, and ten that read nothing for a minute.

| | Others' delivery p99 | Server's peak memory | Drain | Missing |
|---|---|---|---|---|
| Without | 38.4 ms | 466 MiB | 0.09 s | 0 |
| With | 39.9 ms | 441 MiB | 0.51 s | 0 |

## What failed

- The log was first spilled on a 50 ms timer. A fast writer reached the hard memory limit in between,
  and blocks were dropped that should have gone to disk. No change was lost, since history stood in.
  A test failed on it now and then. Sealing now wakes the spiller.
- A relay that asked for more than its upstream's log held was first served from history. History
  waits for open writes, so one held transaction stalled all that relay's subscribers. The upstream
  now says where it skipped to, and each subscriber reads its own range of history.

## Known costs

- On `firehose`, the binary searches are a third of a relay's 0.76 cores, nearly all cache misses.
- A subscriber that needs history, and whose range covers an open write older than the log, gets no
  changes later than that write until it ends.
- A relay leaves an upstream that is silent, but not one that answers while cut off from the stores.

## The serving cases from other systems' bug reports

| Case | Test in `internal/feed/server` |
|---|---|
| A watermark overtakes a stalled scan | `TestResolvedTimestampsWaitForAStalledHistoryRead` |
| An initial scan loses rows over restarts | `TestContentsSurviveTwoRestarts` |
| A slow reader starves others; memory grows behind a stalled sink | `TestStalledSubscribersHoldUpNobodyAndMissNothing` |
| Progress overtakes a backlog, or goes back | `TestPromisesHoldWhileServersComeAndGo` |
| A silent gap after compaction | `TestFallingBehindWhatStoresKeepIsAnError`, `TestACaptureThatLostChangesLeavesNoGap` |

Four bugs were planted, and these tests caught each: resolving past unread blocks, not filtering by
the floor, relaying a range's timestamp ahead of its changes, and reading history past an open write.

## A relay that had skipped stopped resolving

`TestPromisesHoldWhileServersComeAndGo` hung about once in 200 runs under the race detector. A relay
that had fallen off its upstream's log skipped to the log's base, and ignored every resolved
timestamp up to that base, because the upstream sent its own cursor's floor, which no store had
promised. With a write open below the base, the relay stayed at whatever it had known before. The
upstream now sends only promised timestamps and the relay takes them all, and a relay that turns to
the stores starts from its resolved timestamp, not from the base. The test is unchanged, and
`TestARelayThatSkippedAheadKeepsResolving`, which sets the case up directly, fails without the fix.

## Memory and disk level off

A 30-minute run ended before the 256 MiB log had filled. So: two servers with `--log-memory 16MiB` and
`--log-disk 32MiB`, 5 MB of changes a second, and six subscribers that read at half that rate.

| Seconds | 5 | 15 | 25 | 35 | 45 | 55 | 65 | 75 |
|---|---|---|---|---|---|---|---|---|
| One server's resident memory, MiB | 93 | 137 | 175 | 171 | 180 | 172 | 160 | 176 |
| The other's | 90 | 122 | 155 | 169 | 150 | 158 | 167 | 164 |

The step at 25 s comes as the slow subscribers fall off the disk and turn to history. The files
held at most 35 MiB in any sample. `TestMemoryAndDiskLevelOff` holds the heap and the open files to the limits
over forty laps of the log.

## What resolved lag is made of

By the code, at worst: 100 ms since a store's last tick, 20 ms in the store for a shared write, 10 ms
until the capture's next round, 10 ms until a relay's next look at the log, and 75 ms until the
subscriber's turn. That is the 215 ms measured on `fanout`. `firehose` had 250. On a busy store a tick nearly
always passes some write that has begun and has no timestamp yet. That held its key at the tick before,
until its stamp went out with the next shared write.

Three changes add no message to the replicas. Ticks and offers go at once. Each round wakes the relays. And
a new write holds its key just below the last commit timestamp that the store has seen, since its own will
be later. They were measured together, with old and new side by side on a machine busy with other work:

| Resolved lag p99, ms | Before | After |
|---|---|---|
| One server, 1,500 subscribers to everything, 1,000 writes a second | 200, 205 | 186, 189 |
| A small `firehose`: two servers, 64 stores, 1,500 subscribers, 20,000 writes and 200 moves a second | 242, 248, 244 | 223, 224, 225 |

Runs at load averages over 100 gave 369 to 1,942 ms for either, and say nothing. The 175 ms of tick and
turn can be shortened only with more messages, to the replicas or to subscribers, and were left.
