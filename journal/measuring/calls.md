# Each call and command, timed

The workloads time heartbeats, lookups and sizes under load. Nothing timed the rest, so a call could
be far slower than its work and stay so. `bench/calls` times 117 cases, one at a time, and checks each
answer:

```text
go test ./bench/calls -run '^$' -benchtime 100ms -bench .
```

The small cluster has 1,000 regions, 10 stores and 10 named subscriptions, and the large one 2 million,
600 and 10,000. Both have three replicas and a feed server on one otherwise idle 32-core machine, with
no TLS and no heartbeats. A command is a process whose output goes to a pipe. Times are in
milliseconds: the mean over 100 ms, or one run of what takes longer. Unchanged calls differed between
runs by up to about a third, and those that wait for a feed's tick by more.
[`calls.csv`](../../bench/results/calls.csv) has every case, before and after.

Not timed: `member replace` (an add and a remove), `member force-recover`, `certs`, and subscribing
over plain gRPC. The client's membership calls are timed through their commands.

## The gaps, worst first

On the large cluster. Each was timed once before and twice after.

| Call | Before | After | Cause, and fix |
|---|---|---|---|
| `scan --limit 0` | 46,505 | 2,847, 2,993 | Each cell and its padding were system calls of their own. Output is buffered, and 16 tables are formatted at once |
| 1,000 lookups on a gRPC stream | 207 | 6.3, 7.2 | Each request began its barrier after the answer to the one before. The stream now reads ahead, and they share rounds |
| `largest --limit 10000` | 7,277 | 399, 373 | The whole list was searched for each region met. It is a map by ID, pruned when it doubles |
| `rebalance --drain 1` | 2,280 | 251, 238 | It fetched every region twice. One pass is enough, with the scan's filter by store |
| `Subscriptions` | 137 | 38, 35 | Each page of 256 sorted all 10,000. They are kept in a B-tree |
| `scan --limit 0 --json` | 6,402 | 2,654, 2,725 | Rows were encoded on one core. As for the table |

The stream matters most to a router in another language. Its cost was a round of the barrier for each
request, which between machines is a round trip or two, whatever the client did. It is now level with
the Go client's pipelined lookups.

**Wrong guess:** that buffering would close the first gap. In runs on a busy machine it took the
listing from 44 s to 14 s, and the JSON stayed at 6 s. The profile had no single cost left: `fmt`,
hex, aligning and garbage shared 7 µs a row, against 0.5 µs to fetch one. The tables of 1,024 rows
were already independent, so formatting them side by side was less code than a formatter
of our own.

## The interfaces side by side

After the fixes; the small cluster, then the large. gRPC and HTTP ask the leader, and include decoding
the answer. A small cluster's page has its 1,000 regions.

| Call | Go client | gRPC | HTTP/JSON | Command |
|---|---|---|---|---|
| One lookup | 0.42; 0.45 | 0.46; 0.47 | 0.67; 0.66 | 16; 15 |
| 16,384 lookups in one request | 23; 25 | 53; 56 | 345; 336 |  |
| 1,000 lookups, pipelined | 6.2; 7.1 | 5.4; 6.3 |  |  |
| Size of everything | 0.44; 0.44 | 0.42; 0.47 | 0.54; 0.55 | 15; 16 |
| Cut into 4,096 | 2.3; 12 | 2; 12 | 8.8; 42 | 22; 49 |
| A page of 16,384 | 0.87; 9.8 | 2.5; 32 | 17; 257 |  |
| Scan of everything | 0.95; 1,053 |  |  | 22; 2,847 |
| Scan for gaps | 0.5; 179 |  |  | 17; 196 |
| The whole map by a watch | 2.7; 2,065 |  | 13; 14,714 |  |
| One heartbeat, flushed | 0.54; 0.61 | 0.75; 0.71 |  |  |
| Up to 16,384 heartbeats | 1.3; 11 | 2.9; 26 |  |  |
| A timestamp | 0.51; 0.63 | 0.71; 0.62 |  |  |
| Backup | 10; 877 |  |  | 29; 737 |
| Adding a member |  |  |  | 118; 1,346 |

A command takes 14 to 15 ms to start, as `quarry version` shows.

## Left as it is

- **Large answers over HTTP** take 3 to 8 times as long as over gRPC. The gateway decodes each
  answer and encodes it again as JSON, by reflection; this was not profiled. Avoiding it means writing
  each message's JSON by hand, for an interface that serves scripts and the dashboard.
- **`watch --contents` of every key** takes 2.8 s with one live key, and 0.1 s for a narrow prefix. Key
  order is kept by asking for each region in turn, so the cost follows regions as well as data.
- **Finding a subscription by name** lists them all, as `subscription create` and `list` do: about
  35 ms at 10,000. The API has no call for one.

## Timed again

On 8 cores of a busy machine, the slowest with 2 million regions were the whole map by a watch over HTTP (23 s), `rebalance --apply` (8.9 s, which waits for stores' next reports), and `scan --limit 0` (5.9 s).
Two were mended a little. These are three runs in turn, with 200,000 regions.

| Call | Before | After | Change |
|---|---|---|---|
| The watch over HTTP | 2,295, 2,969, 2,718 | 2,080, 2,214, 2,372 | The library parsed each message's JSON again, only to wrap it |
| `scan --limit 0` | 818, 732, 816 | 687, 694, 794 | The next rows are fetched while the last are printed |
| The same with `--json` | 656, 650, 793 | 532, 537, 621 | |

## Feeds, sinks and imports

For v0.8.0 the program also reads a backlog of changes through each interface, with and without previous values, and splits a region into 16,384.
`-seed` decides the keys and values, which are rows of JSON text. The first run, with 1.7 million regions on an overloaded machine, showed three gaps.

| Gap | Slower than frames by | Cause, and what was done |
|---|---|---|
| A change as a line of JSON: `watch`, HTTP, a folder, a webhook | 12 to 19 times | Each value was checked a character at a time, copied into a string, and escaped by package json. One writer now does it in place, in 0.63 µs for 2.2, and replaces the one for long values |
| The whole map by a watch over HTTP | 12 times | protojson took 140 ns for each byte of protobuf, and the read budget paced the watch by its charge of 100. Our own walk of the descriptors takes 28, and the charge is 40 |
| Previous values | 28 times; over gRPC 55 | Left. Each costs two reads at a store, [by design](../delivery/previous-values.md). Over gRPC and HTTP a question is also limited to 256 KiB, which bounds a feed server's memory for 128 consumers |

The two fixes touch different calls, so each row shows one alone. These are three runs in turn, with seeds 501 to 503, on eight cores: 300,007 regions, and 60,000 changes of 300 bytes or 300 of 100 kB. A command's time includes its start, and a sink's its first checkpoint.

| Call | Before | After |
|---|---|---|
| `http/Lookup/16384` | 442, 413, 472 | 278, 335, 264 |
| `http/Scan/16384` | 184, 182, 246 | 130, 160, 131 |
| `http/Watch/all` | 2,486, 2,971, 3,101 | 954, 1,014, 938 |
| `http/feed/short` | 231, 355, 272 | 72, 93, 69 |
| `quarry/watch/short` | 358, 479, 358 | 104, 167, 112 |
| `quarry/sink/folder/short` | 389, 467, 409 | 210, 255, 202 |
| `quarry/sink/webhook/short` | 374, 460, 449 | 240, 273, 211 |
| `http/feed/short/diff` | 1,019, 1,309, 1,162 | 640, 981, 649 |
| `quarry/watch/short/diff` | 776, 927, 746 | 416, 587, 341 |
| `quarry/sink/folder/short/diff` | 678, 645, 571 | 484, 634, 274 |
| `quarry/sink/webhook/short/diff` | 730, 679, 615 | 428, 452, 307 |
| `quarry/sink/folder/long` | 404, 372, 395 | 217, 219, 180 |
| `quarry/sink/webhook/long` | 513, 442, 466 | 254, 268, 192 |
| `quarry/sink/folder/long/diff` | 598, 544, 502 | 364, 356, 243 |
| `quarry/sink/webhook/long/diff` | 658, 661, 594 | 323, 330, 244 |

The last section said that faster JSON meant writing each message's by hand. That was wrong: most of protojson's time is in sorting fields, allocating and growing its buffer, and a walk without those serves every message.
A test holds it to protojson for every message of the API. A list of stores with labels still costs 200 ns a byte, where it cost 550, mostly in protobuf's maps. So the budget charges it a fifth of its cost, as before.
No run has put a crowd of readers over HTTP beside the rated load since the charge was lowered, so the new one rests on `BenchmarkAnswer` alone.
A lookup or a scan over HTTP gains less. Both include decoding: the request by protojson at the replica, and the answer by the caller, which was not profiled.
