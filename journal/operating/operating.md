# Operating without touching the heartbeats

Figures here were taken on a 32-core machine that other builds and runs kept at a load average of 15
to 40. CPU and request times are a fair guide; the tail latencies are not.

## The HTTP port is a client of its own server

Metrics, JSON and the dashboard must cost heartbeats nothing. The first plan was a statistics hook
inside the replica, with the JSON routes calling its services directly. What shipped instead dials the
process's own gRPC port. The replica has no metrics library in it, and no second way in that could
skip a limit or a check. The price is that the calls are made with the server's certificate, so a
route for a privileged method would lend it to anyone; a test holds every route against the policy.
The hook was never built, so there are no numbers for it.

The dashboard's picture is one `Cut` into 256 parts, not a scan. On one idle replica with 20 million
regions and 6,000 stores, three requests each, timed by `curl` over loopback:

| Request | Asked every | Time | Size |
|---|---|---|---|
| `/overview` | 1 s | 0.9–2.2 ms | 1.3 kB |
| `/v1/cut?parts=256` | 3 s | 2.4–2.9 ms | 40 kB |
| `/v1/store-totals` | 3 s | 16–17 ms | 896 kB |
| `/metrics` | scrape | 1.1–1.2 ms | 12 kB |

Store totals cost the most, and they grow with stores, not regions.

## Listings scan, and have no index

An index by size or by time last heard would change with every heartbeat. A filtered scan costs
heartbeats only short holds of the tree. On the same 20 million regions, one run each: `largest`,
`scan --gaps` and `scan --silent` took 2.1 s, the first page of one store's regions 30 ms, a backup
of 811 MiB 6.5 s and its restore 8.7 s. `largest` raises the filter's least size after each page, so
few regions cross the network; in this run all regions had one size, which is its best case. Two seconds is cheap enough for a command, and too dear for the
dashboard, which shows none of these.

## What TLS and watching cost

`bench/secured 1 map --duration 20`, one round:

| | Leader's cores | Followers' | Store hosts' | Heartbeat p50 | Worst window's p99 | Verdict |
|---|---|---|---|---|---|---|
| Plain | 1.97 | 1.72, 1.63 | 3.43 | 1.10 ms | 9.3 ms | void |
| TLS | 2.08 | 1.76, 1.65 | 3.52 | 1.13 ms | 4.3 ms | passed |
| TLS, scraped each second, dashboard's requests | 2.09 | 1.67, 1.67 | 3.44 | 1.14 ms | 7.7 ms | void |

The first column is the busiest replica, taken to be the leader. TLS costs it about 5%, and watching
nothing that one round can show. The p99s say more about the machine than about TLS, and two of the
runs are void because the simulator itself was late.

## Restore seeds one folder, then `init`

The first design restored into a cluster of one, to be grown with `member add`. That acknowledges
writes on a single disk until the operator has finished. Seeding one folder and founding the whole
cluster on it never does, and keeps founding a single act. The floors are applied to the state before
it is written, so they need no log entry and cannot be lost.

## Ports of a local cluster

A restarted child needs its old port back, and one in the ephemeral range can be taken meanwhile by
any outgoing connection. So ports come from below that range. The parent holds a UDP socket on each,
which keeps clusters that run side by side from picking a port whose process is down just then.

## Wrong guesses

- grpc-gateway passes over an unknown query parameter, so `/v1/size?start=…`, written for
  `range.start`, would get the size of the whole keyspace. Both parameters and JSON fields are now
  refused by name.
- Go's `http.CrossOriginProtection` lets every GET through, as safe. Here a GET can start a profile,
  so the check is applied to GETs too.
- The first test of a newer data folder raised the version of one file at a time, and failed: the
  replica dropped the snapshot as damaged. That is by design. The identity file speaks for the folder,
  so a lone file with another version is a flipped bit. The test now raises them all, as a newer
  version would, and checks that nothing is changed. It follows that any change of format must raise
  the identity file's version.

## A second look at two corrected tests

Both were changed in af52148, and checked afterwards, apart from that work.

- **A newer format: justified, stricter in two ways and weaker in one.** It now covers `recover` and
  `restore`, and compares the files' bytes. It no longer requires refusing a folder in which only a
  snapshot or a log is newer: such a snapshot is taken for damage, dropped, and refilled from peers,
  as a flipped bit in its version must be. That is safe only while every change of format also raises
  the identity file's version, a rule that `CONTRIBUTING.md` states and no test enforces.
- **Waiting for the reason that names `force-recover`: less strict, and restored.** The reason
  flickered to "waiting for its own disk" at the start of each round, and polling until the right one
  showed would pass with that. The flicker was fixed in ca1ead8, so after waiting for the reason
  to appear the test again requires it in a single look, two seconds later.
