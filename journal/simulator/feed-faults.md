# Making the simulator see a feed that stalls

## The problem

At 8bd4cbb one ordinary event could stop every feed, and every built-in workload passed. History cost
nearly nothing, events hit a random feed server, no subscriber used contents, a name or gRPC, and one
p99 over all subscribers could not say whether the *healthy* ones had suffered. A feed that never
resolved failed only if it also lost a change, or the file set a limit.

## Decisions

**Convergence is a limit of its own, always on.** Resolved lag would not do. A stopped store's last promise is
older than its stop, so lag counts the outage against the feed, and no default could be both safe and useful.
`converge_s` instead runs from the end of the range's own last trouble: a region without a leader, or a write
open for over 0.1 s. Both come from the hosts' journals, merged for each cell of the keyspace. Events that may
stop every feed are worked out from the file. Rewound subscribers count only towards their cohort's own
limit, since how long a rewind may take depends on the file.

**Cutting a feed server off from stores** needs someone to know both ends of a connection.

- The store host could tell callers apart by address. On loopback they are all alike. Not built.
- It could look up the caller's process in `/proc`. That is Linux only, and one machine only. Not built.
- The feed server dials through a proxy for each store concerned (`--store-via`), as replicas do for their
  peers. Built: it reuses their proxies, and works with TLS and on a fleet.

**Contents are checked from the same journals.** The last write to each key before the start gives a digest
for each cell. A delete is recognised by its fingerprint, so the journal's format did not change.

**A cohort with limits of its own runs apart.** At first it shared a process with 400 subscribers decoding
8 MiB values, and showed 1 to 4 s of lag while `quarry watch`, in the same run, was never over 223 ms stale.

## Before and after

One run each of `bench/feeds`, on a shared machine whose load average was 20 to 190. Most runs were void for
the simulator's lateness, so only the large differences mean anything. *Before* is 8bd4cbb's design, built
with the new simulator. *After* is 06d02cc, mostly with three to six files at once on 18 cores. Times are the worst in the run, outside grace periods.

| File | Figure | Before | After |
|---|---|---|---|
| `stores-return` | Resolved lag p99, limit 6 s | Never drained | 5.4 s |
| `mass-takeover` | Convergence, limit 2 s | Never drained | **5.6 s, missed** |
| `large-transaction` | Delivery p99 | 31 s, never drained | 70 ms |
| `open-transaction` | Convergence | 8.4 s, never drained | 0.2 s |
| `busy-store` | Resolved lag p99; history read | 14 s; 4,068 MiB | 2.0 s; 119 MiB |
| `busy-replay` | Convergence; history read | 18 s, until the load ended; 1,930 MiB | 4.1 s; 193 MiB |
| `silent-scan` | Convergence, at 20 s a read | Not until the load ended | 25 s, at 4fd2cf2 |
| `held-failover` | Resolved lag; history read | 2.9 s; 432 MiB | 230 ms; 68 MiB |
| `killed-server` | Resolved lag after 2 s | 230 ms | 338 ms |
| `frozen-server` | The same | 2.6 s | 269 ms |
| `cut-off-server`, `cut-off-from-some` | The same | 8.3 and 8.2 s, the whole cut | 494 and 414 ms |
| `long-history` | Catching up, in a 68 s read | Not in 90 s | Within its 85 s, at 4fd2cf2 |
| `dead-store-readers` | A healthy range's contents | 16 s | Within its 2 s |
| `outlast-retention` | Changes missing | 74,465 | 0 |
| `stalled-on-large-value` | Server's memory; bystanders' delivery | 12.2 GiB; 3.6 s | 297 MiB; **420 ms, missed** |
| `grpc-rewind` | The same | Not run | 393 MiB; **514 ms, missed**, at e1f55a9 |
| `narrow-subscriptions` | Delivery p99 | No usable run | **272 ms, missed**; 132 at e1f55a9 |

A later set, at 5c69929 and a load average over 100, lost nothing and drained everywhere. It missed time limits in
nine files, `busy-store` by 21 s while its store host was 0.5 s late, and passed `stalled-on-large-value`.
`stores-return` alone on 18 cores, cut to 14 s, had a lag p99 of 4.1 s and was void at 2.2 ms of lateness. The full `takeover`
on those cores, at 5c69929, was void at 38 ms, with a lag p99 of **16 s against its limit of 8**.

## What went wrong

- **Three workloads passed on the old design at first.** In `long-history` the server's log still had
  everything. A restart did not help, because a new server read the last 20 s as it started. In
  `dead-store-readers` the store was only paused, and a paused simulated store still answers for its history.
  In `silent-scan` 16 s of silence was just inside the old timeout. So each was changed
  until it failed there. `killed-server` always worked.
- **A host that fell behind was not void.** Offered 300,000 writes a second, four hosts began 237,000, and
  the rest were dropped uncounted at the final quiesce. Work that is 0.1 s overdue then now counts as not done.
- **A starved host choked.** Its event loop opened up to 512 writes a stream for every 32 that it let be
  committed, so writes stayed open for 35 s, and the feed servers were blamed. It now opens 16.
- **`large-transaction` was void**, at 9 to 67 ms of lateness on 200 heartbeats. Making 16,000 keys under the
  host's lock took 0.11 s of a 20-second profile. That, and writing the journal, now happen outside it.
