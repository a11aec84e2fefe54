# On arrival or sorted, and one tier or two

This is the capture of 8bd4cbb, which [feed-shards.md](feed-shards.md) replaced. The losing designs are
`experiments/feedshapes` at that commit, a `quarry` whose feed servers take another shape:

```sh
FEED_SHAPE=sorted go run ./experiments/feedshapes sim run experiments/feedshapes/shapes.json
```

`shapes.json` has 300 stores, 10,000 writes a second, about 1,000 splits, merges and moves a second,
four feed servers, 1,000 narrow subscribers and four that take everything. One 20-second run each,
with `GOMAXPROCS=4`, on a 32-core machine busy with other work (load average 31 to 53). Every count
was 0 in every run.

| | Delivery p99 | Resolved lag p99 | Feed servers | Store hosts | Load processes |
|---|---|---|---|---|---|
| On arrival, two tiers (ships) | 57 ms | 182 ms | 1.41 cores | 1.57 | 1.23 |
| Sorted, two tiers | 178 ms | 182 ms | 1.07 | 1.44 | 0.68 |
| On arrival, one tier | 50 ms | 172 ms | 2.31 | 2.11 | 1.24 |

## On arrival against sorted

Sorting makes delivery as late as the resolved timestamp, three times later. It was also cheaper,
which was not expected: subscribers hear from the server only when the whole keyspace advances, so
there are fewer messages.

What decides is a held transaction. `held.json` opens a few for 30 s in the last tenth of the
keyspace, which 500 of its 520 subscribers do not cover:

| | Delivery p99 | Resolved lag p99 |
|---|---|---|
| On arrival | 59 ms | 188 ms |
| Sorted | 30,147 ms | 30,147 ms |

A log that all share can only be sorted below the whole keyspace's timestamp, so one transaction stops
everyone. A sorter for each range would cure that and give up the shared bytes; it was not built. A
subscriber that wants timestamp order can sort what it holds at each resolved timestamp.

## One tier against two

With every server capturing, each store sends each change and tick four times, and four frontiers
follow the map: 1.4 more cores here. The relay hop costs 7 to 10 ms. Two tiers ship.

Sharding the capture by key range was not built. It would lift the limit of one capturing machine,
but every server would then need a stream from every other. One capturing server took 200,000
writes a second and served 1,500 subscribers on 1.8 cores.

## Both again

Three more alternating 10-second runs of each, at 24a5580 on machine B of [runs.md](../measuring/runs.md), with
`GOMAXPROCS=8` and `FEED_SHAPE=product` as the control. All passed but the first of one tier, which was void.

| | Delivery p99, ms | Resolved lag p99, ms | Feed servers' cores | Store hosts | Load processes |
|---|---|---|---|---|---|
| On arrival, two tiers (ships) | 58, 57, 58 | 177, 181, 174 | 2.99, 2.30, 2.30 | 2.40, 2.07, 1.98 | 1.91, 1.76, 1.63 |
| Sorted, two tiers | 175, 187, 183 | 182, 189, 187 | 2.35, 1.96, 1.64 | 2.42, 2.20, 1.84 | 1.23, 1.06, 1.02 |
| On arrival, one tier | 51, 50, 50 | 176, 167, 175 | 4.99, 4.28, 3.81 | 3.41, 2.99, 2.62 | 1.86, 1.91, 1.71 |

## Who captures

Two servers capturing at once is only a cost, so there is no election. Each takes a timestamp when it
starts and follows the oldest older peer that answers. Ordering by address was considered, but a
restarted server would then take the capture back and cause a second handover. A capturing server
steps down only once the elder has caught up, since a thawed one is far behind.

Servers that start together may all capture for a second or two, until they have read each other's
registrations.

At `faults`' full size, killing each of two feed servers in turn, then 30 stores, then a store host,
gave 4,500 reconnects and no missing, misordered or late change; outside the grace periods delivery
p99 was 110 ms and lag p99 245 ms. That run was void, because the busy machine made the simulator late.
