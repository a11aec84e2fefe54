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

That halves the median, and is the lead to follow. It is not kept yet, since no test or load has been run with it. A stall of 0.5 s would then move every proxy, and could have each server capture every shard just when cores are short.

**Case.** `go run ./test/known KF28` freezes two servers of three, and had 3.2 s. Every change arrives, and the wait is a sum of timeouts on real sockets, so only a clock shows it.
