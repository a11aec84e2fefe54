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

**Left.** A subscriber that is itself at a frozen server waits out that one, and perhaps the second, before it comes to the third. It knows nothing of relays. Dialling all servers at once would spare that, and cost a crowd three handshakes each.

**Case.** `go run ./test/known KF28` freezes two servers of three, and had 3.2 s. Every change arrives, and the wait is a sum of timeouts on real sockets, so only a clock shows it.
