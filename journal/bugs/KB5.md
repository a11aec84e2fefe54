# KB5: thousands of TLS handshakes took heartbeats past 20 ms

**Found by** a model reading the project's records.

**How it showed.** `quarry sim run rated --secure` had a heartbeat p99 of 60 to 190 ms in the seconds in which its clients connect.

**Cause.** Each connection had a goroutine that computed its handshake at once, so thousands stood in the scheduler's queue with the work of connected stores.

**Fix.** A handshake takes a turn when bytes have come, and gives it back before it waits for more. A process has one turn for each eight cores. A caller that stalls has none.

**Test.** `TestHandshakesComputeInTurnsAndOneThatWaitsHasNone`.

**Result.** The worst window's p99 in ms, in alternate runs on a 32-core machine that ran nothing else. All were void, with the simulator 3 to 5 ms late.

| Build | Heartbeats | Lookups | Delivery |
|---|---|---|---|
| No bound, 12 s | 133, 31.9, 52.7 | 297, 157, 187 | 1,196, 222, 221 |
| A turn for four cores | 36.1, 35.3, 24.4 | 59.1, 66.6, 85.5 | 360, 414, 291 |
| 94ca7c1, 20 s | 116, 186, 71.7 | 279, 295, 338 | 999, 248, 229 |
| A turn for eight cores | 26.4, 30.3, 27.4 | 29.1, 36.9, 66.6 | 197, 243, 180 |

**Still open.** That is over 20 ms. The five servers share the machine with the clients, whose own halves of the handshakes have no bound. At a fifth of the size, those took 1.35 s of
the subscribers' process in the first 6 s, and the servers' halves 1.3 s between them.

**Tried.** [Turns for the handshakes that a process dials](../../experiments/bounds/dial-in-turns.patch) gained nothing. In alternate runs of 10 s on a busy host, all void, heartbeats had 44.8 and 29.6 ms against 45.6, 29.6 and 45.3.
A third run with it did not finish in 100 s, for a reason not found. That build also had the patches tried for [KB2](KB2.md), [KB3](KB3.md) and [KB8](KB8.md).

**Case.** None. What is left is the real time that handshakes take on a full machine, with no order of events to assert.

**Measured again** at v0.8.0, in one void run of 20 s on 32 cores, with 1 core-second stolen: the windows had 15 and 12 ms, and the first second 23, in which the stores were 8 late. No limit was missed, but the aim of 12 was.

**Whose it is.** One run of 5 s with profiles, on 24 cores of a shared machine, had 83 ms in its first second, in which the simulator's stores were 67 late. The next four had 9 to 13. Inside the leader the whole run's p99 was 5.0.
Handshakes took 2.4 core-seconds in the three processes of subscribers, 0.7 to 0.8 in a replica, and none in a store's host. The first second of `crowd`, which starts the same subscribers without TLS, has stores 15 to 34 late.
So what is left is the simulator's stores waiting for a core while its 3,000 subscribers start. Nothing was changed. A sixth of a handshake is reading the three files anew, which is what makes a renewal count at once.
