# KF31: subscribers took 71 s to catch up with a hot range that kept moving (open)

**Found by** [runs of the simulator](../checking/independent-check.md), under faults and short of cores.

**Reproduced** after the fixes of [KF11](KF11.md), with 30,000 writes and 300 moves a second in 200 regions, while a feed server and stores were killed. All of the cluster and the simulator shared the cores.

| Cores | Seconds to catch up | Writes that were made |
|---|---|---|
| Two, three runs | 40, 27 and 26 | 65 to 90% |
| One, with fewer servers and regions | 80 | 71% |

**Cause, as far as it was traced.** The load is more than the cores can do, and the simulator calls each run void. Its store hosts took over half of them, and kept it waiting for up to 30 s.
In a profile, the largest tasks were their copying and sorting of history for moves. In one run `quarry lag` showed hot regions in transit for 23 s.
Feed servers were current 15 s after the load should have ended, while the hosts were still making moves. Whether a feed server adds a wait of its own was not ruled out.

**Not fixed.** No step of a feed server was found that waits needlessly. `go run ./test/known KF31` has the run on one core.

**Since then** waits of the servers' own were found, and [two were removed](../delivery/feed-overload.md). A hot range still falls behind while it is read from history, above all if the shards are cut anew meanwhile.
A surge [no longer moves the shards](../delivery/feed-overload.md#no-shard-moves-for-a-surge), and the case on one core still fails.

**Measured again** at the end of this release. With the feed servers on two cores of their own, such a range is current [5 to 14 s after a surge of 5](../delivery/feed-overload.md#at-the-end-of-the-release), and those cores are full until then.
The case still fails. Its one core was shared with other work, the store hosts took three times as much of it as the feed servers, and after two minutes three subscribers had yet to catch up.
With only the feed servers on that core, of which they got a third, it drained in 20 s.

**Measured once more,** after the changes to [windows](OR1.md) and [silent servers](KF28.md), one run each on a busy machine. On three cores the case's load drained in 2.7 s.
On one it had not drained when the simulator gave up, which counts the rest as missing. The store hosts had 0.59 of that core and the three feed servers 0.27, where on three cores they used 1.83 and 0.50.
So the load needs more than two cores, mostly for the simulator's stores, and nothing was changed.
