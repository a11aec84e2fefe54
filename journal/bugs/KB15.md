# KB15: a greedy router delayed the lookups of others behind its gateway

**Found by** the model that wrote the [read budget](../requests/read-budget.md), and shown on real processes by another.

**How it showed.** Eight clients kept their windows full of lookups of 128 keys. A light client's median was 84 ms through their gateway, and 1.3 ms straight to the replica.

**Cause.** A replica answers a connection's reads in order, and a gateway passed on every client's whole window.

**Fix.** A gateway gives a replica one window of lookups, 64 KiB. The rest wait in the gateway, and clients take turns of 2 KiB. The light client's median is then 13 ms, against 5 ms
beside one greedy client and 0.4 ms beside none. Each figure is from one run, on two busy cores.

**Cost.** A gateway carries about 300 lookups of one key to each replica in a round trip, where it carried any number. One that waits is copied.

**Test.** `TestALightClientsLookupWaitsForOneWindowHoweverManyAreGreedy`.

**Rejected.** Sending a client straight to the replica once its window is full would miss those that stay just inside it.

## Health checks, probes and reflection were outside the budget

**Found by** the same model, and shown on real processes by a third.

**How it showed.** 256 callers on 64 connections (256 over HTTP) asked back to back. The replica had two cores and the callers four others, on a busy machine. Each figure is from one run of 4 s.

| Flood | Calls a second, before; after | Heartbeat p99, ms | A light lookup's p99, ms |
|---|---|---|---|
| None | | 5.5; 6.1 | 1.9; 1.5 |
| Sizes over gRPC, which were in the budget | 3,800; 4,000 | 7.8; 6.8 | 3.9; 3.6 |
| gRPC health checks | 36,000; 3,900 | **29.9**; 4.9 | 20.5; 2.5 |
| Reflection | 10,700; 2,700 | **62.6**; 6.9 | 36.4; 3.1 |
| A gRPC method that does not exist | 48,500; 3,900 | **26.8**; 7.2 | 18.1; 3.1 |
| `/livez` | 43,100; 3,900 | **47.1**; 3.4 | 26.2; 2.2 |
| `/readyz` | 33,500; 3,700 | **30.0**; 11.2 | 21.2; 19.1 |
| Status probes on frames, 400 at a time | 4.8 million | 9.0 | 13.8 |

**Cause.** Only the replica's own operations asked the budget for a turn.

**Fix.** The port has every other gRPC request wait for a turn, and the HTTP port every request that is not already a read. None is refused: after 1 s, or 250 ms over HTTP, it goes ahead, since a late probe has a server restarted.
Status probes on frames are unchanged. They are answered from a copy, on the one goroutine that reads all readers' connections, so they take one core at most.

**Cost.** A probe of an overloaded replica can wait that long, and then counts in `quarry_read_refusals_total`. The refusal of an unknown service now says "unknown method", with the same code.

**Test.** `TestHealthReflectionAndUnknownMethodsWaitForATurnAndAreNeverRefusedOne`, `TestAProbeWaitsForATurnAndIsAnsweredWithoutOne`.

**Left.** See [KB15b](KB15b.md).

## Still open: a store that dials waits behind readers that have no room

**How it shows.** `go run ./test/known KB15`. A replica has room for 512 connections, and 3,000 readers dial again whenever they are closed. A new store's first answer takes 2.5 s, against 7 ms beside 300. It did at 94ca7c1 too.
Stores that are connected are not touched. A light reader that is closed to make room waits as the store does.

**Cause.** While each connection costs another its place, 1,000 are accepted a second, in the kernel's order. Nothing tells who is calling until one has been accepted, with TLS or without.

**Tried.** Without that pace, now that handshakes take turns, the store waits 0.2 to 0.3 s. But the replica then closes 30,000 connections a second, and connected stores' heartbeat p99 was 23 and 32 ms against 4.0 and 4.5, in two runs each. It is not kept.
A queue inside the process would need the descriptors that have run out. A second port for stores and replicas would do, and was not built.

**Why it stays.** A store's dial and a reader's are the same until one is accepted, and the kernel gives them out in order. So on one port, reaching the store sooner means accepting the readers sooner, which cost the connected stores their 20 ms.

Charging at a gate cannot help, since the kernel's queue comes before any gate. One more way was weighed and not built: stores mark their packets, and a filter steers them to a second socket on the same port. It needs Linux and networks that keep the mark, and `SO_REUSEPORT` would let two replicas bind one address unnoticed.
