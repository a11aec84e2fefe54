# Feeds and lookups through a takeover, on separate machines

## The questions

These were written before the machines were borrowed.

| Question | Why one machine cannot answer it |
|---|---|
| When 30% of the stores freeze while routers rush, or while the leader is cut off, is every lookup answered? Do feeds lag by at most a second more than the takeover forces? v0.8.0 lagged by 17 and 9.5 s, against 5 | The faults showed only with gateways on a real network. On 32 cores the simulator's own takeovers are late |
| Does that hold with long keys, with many late reports, and on a larger map? | The same |
| Are heartbeats and delivery as quick as with v0.8.0, on the same machines? | Gateways now open more links, which costs packets, and loopback has hidden such costs before |

The fleet is the one that showed the faults: 32 machines with 192 cores.
