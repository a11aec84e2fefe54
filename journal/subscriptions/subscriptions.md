# Uptime, fencing tokens and store leases

## The problem

Four losses had one shape: the service believed something that it had not seen. It took the leader's
wall clock for time that had passed, a write into a pipe for consumption, any save under a name for
the present subscriber's, and a new address for the death of the process at the old one. All were
reproduced at 8bd4cbb. The choices below were made by argument, and only the chosen designs were built.

## Time

| Option | Verdict |
|---|---|
| Add up the steps between entries' clocks, ignoring large ones | Needs a threshold, credits a clock that runs fast in small steps, and still needs entries when idle |
| Retention is the newest timestamp less the window | Timestamps follow a fast clock for good, so one bad entry would expire the whole window |
| **The leader proposes a tick for each second that it has led** | Chosen. No wall clock is involved, and a tick commits only if a renewal could have |

The price is one log entry a second in an idle cluster. A period at first started when the last tick had
settled, so uptime ran slow by the commit latency: 86 s a day for each millisecond. Now only a tick that takes a whole period does that.

Retention needs the timestamp of a window ago, so ticks sample the newest one. Samples are a
1,024th of the window apart, which bounds the snapshot for a window of ten years.

## Checkpoints

The client picks the fencing token of a resume. With a counter on the server, a first try that was
delayed past its own retry would fence its sender. The token of a creation is in the `Subscription`
message, so a client that sends back what it was given is fenced without knowing it.

A save with no token cannot be traced to a subscriber. Refusing all of them would stop every
released client, so they are refused only where another subscriber is known to exist or to have
existed. The released Go client starts by saving exactly the listed checkpoint, and that serves as its resume.
Cluster version 3 refuses them all: see [retention.md](retention.md).

For a shell, `watch` could have run the consumer as a child, or read acknowledgements from a second
pipe. Receipts need neither: they keep the plain pipeline, and work from a file or another machine.
They cost the consumer a process for each confirmation, once a second by default.

An owner is a certificate's common name, not its key, since a renewal changes the key. From cluster version 5 that holds
for an administrator who consumes a subscription too: see [MA14](../bugs/MA14.md).

## Stores

Refusing a move while the store is live is not enough, as a paused process wakes up. Fencing the old
process is not enough either, as a mistaken second process would stop a healthy store and hide
its uncaptured writes. So both are done, on the one call that a store cannot commit without: its
request for timestamps carries a session number, which renews a lease and is refused after a move.

| Rejected | Why |
|---|---|
| The leader dials the old address | Says nothing about a process that is cut off or paused, and has replicas dial what callers name |
| A renewal call of its own | Thousands of calls a second to the leader, past the gateways |
| Each request lists its stores | A host with a thousand stores asks for timestamps many times a second |
| Fence by address | A dead store's address may go to another store, which would then keep it live |

A store built with the released client has no session. Its reports keep it from being moved, but
once it has been silent for the lease and moved, nothing stops it from writing. Fencing at an unchanged
address came later: see [store-safety.md](../capture/store-safety.md).
