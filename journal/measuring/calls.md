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
