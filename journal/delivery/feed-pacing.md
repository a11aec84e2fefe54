# Live subscribers first, and the resolved lag

Figures are single runs on 18 cores of a shared machine, unless stated. The files named are in `experiments/feedpacing`.

## The problem

When 3,000 gRPC subscribers rewound, eight live ones on other keys were up to 1.0 s late, against a limit of 250 ms. On cores
with none to spare, the server could not be told from the machine. On cores of its own it was still 608 ms, while
the simulator was at most 2 ms late at p99. Each of the 3,000 has a goroutine that reads and one that writes, all
ready at once, and Go's scheduler has no priorities. A live change is handed from goroutine to goroutine, and can wait behind
them each time. That is inferred from the cure; no scheduler trace was taken.

## Options

A subscriber is catching up if it reads the stores, or if its next block was sealed over 500 ms ago. Timestamps would
not do for that, since an open transaction holds them for live subscribers too. `short-rewind.json`, 8 cores for the server:

| Those catching up | Live delivery, at most | The 3,000 caught up in | Server's peak memory |
|---|---|---|---|
| Run freely | **608 ms** | 4.4 s | 380 MiB |
| Share 48,000 messages a second (`rate.patch`) | 199 ms | 6.2 s | 362 MiB |
| Take 2 turns, held until the message is written or for 1 ms | 127 ms | 7.4 s | 281 MiB |
| Take 2 turns, held until it is queued and the scheduler has gone round | 124 ms | 7.8 s | 311 MiB |
| The same, ended before it is queued (ships) | 136 ms | 7.7 s | 297 MiB |

A rate must guess what a core can do. If it is below what the subscribers need when live, then those whom one stall
made late never catch up. A turn that waits for the write is wasted by each slow reader: with half as many subscribers, on crowded cores,
that drained in 10.3 s against 5.6. The last never waits on a socket, and does not depend on whether gRPC's send can block.

**Turns bound how many are ready to run, not their CPU time,** since the write falls outside the turn. So catching up uses
cores that are idle, and slows when they are not. It takes about three quarters longer than running freely.
With 3,000 Go clients instead, turns took live delivery from 203 to 109 ms, and catching up from 2.8 to 2.2 s.
Nobody waits for a turn past their keep-alive, or a long queue would look like a dead server.

The whole files, afterwards:

| `bench/feeds` | Live delivery, at most | Lag, at most | Server's peak memory | |
|---|---|---|---|---|
| `grpc-rewind` | 114 ms | 239 ms | 299 MiB | The 3,000 caught up in 16.0 s, of 20 allowed |
| `stalled-on-large-value` | 100 ms | 210 ms | 243 MiB | Void: the crowd's own process, at 12 GiB, was 44 ms late |
| `narrow-subscriptions` | 115 ms | 306 ms | 236 MiB | Lag p99 224 ms |

Large values for live subscribers take no turns. The 420 ms that [feed-faults.md](../simulator/feed-faults.md) has for that file, in the second when the
values came, did not recur in three runs (100, 136 and 148 ms, the last two shortened). Its cause was not found.

## A resolved lag of 150 ms

**Not reached, and nothing was changed for it.** A subscriber to every key is resolved by the slowest of 600 stores. They
tick at different moments, so the server's own timestamp always trails by nearly a whole tick, and has no step that a
message could be timed to follow. The 75 ms between messages add to that however the relay, the seal and the rounds are aligned.

It has a step only if all stores tick at once. `ticks.patch` tries that, with one message a tick. `rated-small.json` is `rated`
with 100,000 regions and no scan. All runs were void, with the simulator 8 to 10 ms late, and 29 in the last.

| | Lag p99 of the median second | Delivery p99 of the median second |
|---|---|---|
| As shipped | 237 ms | 124 ms |
| Stores tick together; messages 20 to 45 ms later | 232 ms | 140 ms |
| The same, 45 to 70 ms later (as in the patch) | 241 ms | 145 ms |
| Ticks every 50 ms, which doubles their packets | 194 ms | 133 ms |

A subscriber whose message leaves before the last store's tick has come waits a whole tick more. So the window must open after
the slowest tick, and lag is then at least 100 ms, plus that wait, plus the window. It would also need every store to keep
the same wall clock, and would send in bursts what the pacer spreads out on purpose.

`rated` itself, for 15 s, had a lag p99 of 319 ms, and 264 in the median second. That run was void too (22 ms late), and missed the
heartbeat, lookup and size limits.
