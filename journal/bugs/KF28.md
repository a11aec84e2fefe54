# KF28: a gRPC subscriber lags while both servers of a shard are cut off

**Found by** a model's outside checker, [once, at 8.4 s](../checking/independent-check.md). **Still open.**

**How it shows.** A shard's holder and standby lose the other feed servers for 9 s. A subscriber to every key, at a third server, then lags until that has captured the shard itself.
With 1,000 changes a second on four cores, 18 such faults gave at most 4.4 s. The 8.4 did not repeat, also with neighbouring keys on different stores.

**Cause,** by reading. The third server waits about a second for the holder, and then up to 1.5 s for the standby, though its relay has found both quiet after 0.5 s. Only then does it begin to attach the keys.

**Tried.** [Leave a server as soon as its relay is quiet](../../experiments/waits/leave-quiet-servers.patch). These are the worst lags over gRPC, in seconds, for each fault. Semicolons part the runs, which alternated but for the first. None broke a promise that the checker holds.

| Build | Each store has a run of keys | Neighbouring keys have different stores |
|---|---|---|
| As it ships | 3.4, 1.2, 3.3, 0.8; 4.1, 3.4, 1.9, 0.8; 3.1, 2.5, 1.3, 2.6 | 3.9, 4.4, 1.2, 3.0; 3.6, 3.2 |
| With the patch | 0.7, 1.3, 0.8, 1.3; 2.2, 1.7, 1.3, 2.2 | 3.0, 1.3, 2.3; 2.4, 1.0, 3.1 |

That halves the median, but a stall of 0.5 s would move every proxy, and could have each server capture every shard just when cores are short. It was dropped.

**Kept.** A quiet relay moves no stream. But a proxy whose stream has just broken does not try a server whose relay is quiet, and then captures the keys without waiting for new shards (`TestAServerDoesWithoutAStandbyAtOnceOnlyIfThatIsSilent`).

| Worst lag in seconds, with two servers of three frozen | Before | After |
|---|---|---|
| One gRPC subscriber, at the third server | 4.7, 4.2, 4.7 | 1.7, 1.5 |
| The case: six over gRPC, at any server | 3.4, 3.6, 4.2 | 3.2, 3.2, 4.5 |
| The same in Go | 4.8, 6.0, 6.1 | 5.4, 5.4, 4.8 |

**A second look,** with every step of each feed logged, found two waits that were for nothing.

| Wait | Now |
|---|---|
| A Go client forgot which servers had been silent once the third said that it could not gather. It then waited for both again, 1.2 s each | It waits for each once (`TestAFeedWaitsForEachSilentServerOnlyOnce`) |
| A proxy that was new at the third server waited for both too, though its relay had not heard them for seconds | It does not if they have been quiet for a second, when an open stream would have broken |

Either alone gained nothing that could be told: 4.8, 5.1 and 6.3 s with the second, and 5.0, 5.8 and 7.2 with the first, on a busy machine. With both, on cores of their own, the case in Go had 5.5, 3.1 and 3.0 s, against 6.0, 5.3 and 6.0.
Four more runs on shared cores had 2.9 to 4.0. The 5.5 was not traced. A relay's link is dropped after 3 s, and a proxy that comes later still waits for both servers, until the shards are cut anew.
Over gRPC it stayed at 3.2 s, which is the client's own 1.5 s for each frozen server in turn. With the luck to try the third first, it is under 2.

**Left.** A subscriber that is itself at a frozen server waits out that one, and perhaps the second, before it comes to the third. It knows nothing of relays. Dialling all servers at once would spare that, and cost a crowd three handshakes each.

**Case.** `go run ./test/known KF28` freezes two servers of three, and had 3.2 s. Every change arrives, and the wait is a sum of timeouts on real sockets, so only a clock shows it.
