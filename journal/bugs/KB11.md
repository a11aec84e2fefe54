# KB11: a map watch once took 7.2 s to leave a frozen follower

**Found by** a model running the [independent check](../checking/independent-check.md) under `-race` on a loaded machine.

**Cause.** The test's own process stood still. Beside the watch, a goroutine that only sleeps for 5 ms added up its delays of over 100 ms. All runs were under `-race` on two busy cores.

| Beside | Freezes | The watch took | The process stood still for |
|---|---|---|---|
| Three copies of itself | 56 | 0.4 to 1.7 s | Not recorded |
| Three other tests | 28 | 0.4 to 2.0 s | At most 0.12 s |
| The whole package | 4 | 0.8, 1.4, 2.2 and **6.3 s** | 0.1, 0.1, 2.5 and **4.3 s** |

So the slow one is the usual 2 s and the stall. The sleeper does not use the event loop, which had been the suspect. The first failure left no such record, so that it had this cause is inferred.

**Fix.** None in the client. The test runs before the parallel ones, with the same limit.
