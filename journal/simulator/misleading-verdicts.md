# Three verdicts of the simulator that misled

| Verdict | Cause | Rule now |
|---|---|---|
| Right answers were called wrong once a store host was lost: 76 and 112 in two small runs | Its last reports never reach the others, so nothing explains an outdated verdict or a new region. | Hosts and routers are told that the news is partial, and stop the checks that need all of it. The run is void anyway. |
| `feed_missing` was large for any undrained subscriber | It counts all that is yet to come, among which a gap cannot be seen. | `feed_skipped` holds every subscriber against the writes up to its own last resolved timestamp. |
| `converge_s` read 0 for a rewound subscriber that was stuck | Any write that was open for 0.1 s made its range unhealthy. At thousands a second there always is one. | A long write excuses only those within a second of its timestamp. A lost leader still excuses all, since history cannot be read either. |

For `feed_skipped`, asking each subscriber about each write would take billions of steps. Writes are instead summed by cell of keys and by the first
resolved timestamp that passes them, which also serves the subscribers that expired.

The overall `converge_s` still leaves out rewound, capped and paused subscribers. It has a default, which would fail workloads whose cohorts are behind by design.

`BenchmarkTakeover` never ended because a capture believes an heir only once the map names it, and the benchmark's map did not. It now takes over
82,000 ranges a second, at 36 µs of CPU each, in one run on four busy cores.

A fourth showed on a starved machine. The final probes of sizes gave up after 0.3 s each, so a cluster that was merely slow missed `size_exact_within_s`.
Their wait now doubles, up to 3 s, while none is answered.
