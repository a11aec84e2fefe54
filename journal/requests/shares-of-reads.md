# Shares of reads: gateways, tenants and the cluster's own

[JV1](../bugs/JV1.md) and the rest of [JT1](../bugs/JT1.md) had one cause: a share went to a connection, whoever and however many were behind it. The options that are not marked as run were weighed by argument.

## A gateway's window

| Option | Verdict |
|---|---|
| Eight links in place of one (run) | Answers the case, and moves the edge eightfold |
| One link with a wider window | The replica still gives it one client's share, and a light client waits behind the whole window |
| Tell the replica whose each lookup is | The fairest, but a new frame, and accounts on the replica that no connection's end frees |
| **As many links as there are full windows** (run) | Each is what one direct client would have, so the replica needs no change. Links at most double in a round trip, so a frozen replica is not dialled over and over. The first is kept for light clients, and idle ones close within 20 s |

## The direct way

A gateway can still be slow or short of cores, so the client has the last word.

- A client with half a window unanswered goes direct for a second. Either its messages are full without a gateway, or the gateway is behind. So it never refuses its own lookups for a gateway's sake. It does the same when a gateway refuses it, or has answered no lookup for half a second. The first try lacked that last rule, and a few lookups then waited a minute on gateways that answered only pings.
- A rival that does not win a race gives the next to another, and one of the rivals is direct. Making the direct way the first rival was simpler, but one slow follower would then take half of all routers off the gateways.
- The first try passed over rivals that were shunned, and so could race the direct way to a slow follower for good. An existing test caught that.
- **Reports go direct only once four probes in a row through gateways have each taken 50 ms,** and return at the first that has not. A gateway holds a message for up to 8 ms by design, so the direct way would win races on a good day, and 6,000 stores would each gain by what ruins all of them.

## A replica's turns

Parties take turns, and connections within each. One heap, with each connection's work priced by its party's size, was built first, and [lost to connections that came and went](../bugs/GG2.md). A party is a certificate's holder. The cluster's own connections are one party, whose work is divided by the number of the others, so it has half. Light connections still go first.

Without TLS a client's own word makes it part of the cluster. With TLS its role does.

## What it costs, and what it gives

Everything ran on four cores of a busy machine. At 30,000 lookups a second through two gateways, their p99 in three runs in turn was 4.5, 5.0 and 5.3 ms, against 4.7, 5.3 and 9.2 before.

With 200 routers and 20,000 lookups a second, one run each, the mean wait in ms was:

| Round trip to the replica | Also | Two gateways: first second; from the fourth | None |
|---|---|---|---|
| 30 ms | Keys of 2,000 bytes | 91; 49 | 47 |
| 200 ms | | 413; 303 | 302 |
| 2 ms | 200 ms more to each gateway | 110; 4 | 3 |
| 2 ms | Both | 43; 4 to 17 | 4 |

None was refused. So a client is still worse off for the first two or three seconds, while links are dialled or races are run.

When 120 ms were added to each of four gateways, 20 stores' heartbeats took 165 and 109 ms on average in the next two seconds, and then 1 ms. That is one run. Through gateways that all add less than 50 ms, they stay slow.

Beside 101 routers that each kept twelve lookups open on a real replica, a client that was part of the cluster and did the same got 12 times the others' mean for lookups of 128 keys, and 6 times for 2,000. That is one run, and less than half of all answers: twelve open calls probably do not ask for that much.
On 32 machines, the workload that showed JV1 then had every lookup answered, and a lag of 5.2 s for a takeover of 5.1.
