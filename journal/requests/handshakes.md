# Handshakes and heartbeats

## The problem

Under TLS a failover's second had a heartbeat p99 of about 500 ms, against about 35 without. `rated --secure` had 30 to 41 ms, and on a fleet a spike every 2 s.

| Cause | Change |
|---|---|
| A store's shared connections go to every replica. But one through a gateway, or a further Reporter's, was made only after the election, and 600 handshakes took their turns on one core | Under TLS a client that reports keeps such a way open to each follower. Further Reporters make theirs at random times within 3 s |
| Stores drew a gateway every 2 s, each time with a new connection. That this made the spike was never shown | [They move only from a slow one](choosing-ways.md) |
| No session was resumed, though a gRPC connection closes after 3 idle seconds | Sessions with replicas, gateways and feed servers are |
| Each end read its three files six times for each connection | Twice |
| A call that waited for a handshake recomputed the client's view every 40 to 64 ms | Only news does. For 500 subscribers that connect together on two busy cores, that fell from 1.25 s to 0.41, in one run each. Their handshakes took 1.37 |

## Resuming safely

Tickets and their keys belong to one `tls.Config`, in memory, and are dropped when its chain or either pool of authorities changes. Go checks the dates and the authority again at each resumption, and
the role is read from the certificate as before. A config with a callback that a session would skip resumes nothing. Nor does a connection to a store, whose listener may be its program's own.

**It gains less than I guessed.** The hybrid key exchange stays, and is most of the cost. Both ends of a connection together took 3.9, 3.9 and 4.0 ms of a crowded core in full, and 3.1, 3.6 and 3.2 resumed. So resuming
could not have mended the failover. The simulator's clients share a config, and so their tickets, which real machines that connect for the first time would not.

## Results

Alternate runs on 32 cores, with all but the last change. Heartbeat p99, in ms:

| | Before | After |
|---|---|---|
| The second in which the leader of 600 stores is killed, under TLS | 514, 506, 496 | 39, 37, 24 |
| The same without TLS | 31, 43, 37 | 34, 34, 29 |
| `rated --secure`, 12 s: the worst window. All void, 5 to 10 ms late | 41, 38, 30 | 41, 34, 35 |
| How many of its seconds were over 20 | 11, 8, 6 | 8, 4, 5 |

## Idle clients

On 32 cores, `rated --secure` then missed only in its first two seconds, at 28 and 29 ms against 13 to 16 afterwards. Each of 3,000 subscribers dialled all three endpoints as it started.
In `faults --secure`, killing the leader took nine more cores for 2 s: every subscriber heard that its follower knew of no leader, and dialled the others, though it had no call to make.

So under TLS, a client that makes no framed calls connects at once only for a call that waits, and otherwise at a random time within 10 s. In the seeded model of 90 such clients:

| Connections to replicas | Before | After |
|---|---|---|
| In the first half second | 270 | 117 |
| In an election's half second | 270 | 4 |

- **The price** is up to a second for each frozen endpoint that a new reader tries first. Silence would pass it over in 40 ms, but a queue of handshakes lasts longer than that.
- **Endpoints of two clusters** are noticed up to 10 s later by a client that only reads. Its first read never waited for all of them. A write has them all asked at once.
- **My first version still dialled the chosen reader at once,** and an election cost 181 connections: what a client last heard from a closed way always looks better than "no leader".
- A subscriber that starts from now asks for a timestamp, which is a framed call, and gains nothing for its first minute.

| Not built | Why |
|---|---|
| A cheaper key exchange | It would give up protection against recorded traffic being read later |
| Handshakes on threads of low priority | One that is kept off its core holds up every garbage collection |
