# KB15: a greedy router delayed the lookups of others behind its gateway

**Found by** the model that wrote the [read budget](../read-budget.md), and shown on real processes by another.

**How it showed.** Eight clients kept their windows full of lookups of 128 keys. A light client's median was 84 ms through their gateway, and 1.3 ms straight to the replica.

**Cause.** A replica answers a connection's reads in order, and a gateway passed on every client's whole window.

**Fix.** A gateway gives a replica one window of lookups, 64 KiB. The rest wait in the gateway, and clients take turns of 2 KiB. The light client's median is then 13 ms, against 5 ms
beside one greedy client and 0.4 ms beside none. Each figure is from one run, on two busy cores.

**Cost.** A gateway carries about 300 lookups of one key to each replica in a round trip, where it carried any number. One that waits is copied.

**Test.** `TestALightClientsLookupWaitsForOneWindowHoweverManyAreGreedy`.

**Rejected.** Sending a client straight to the replica once its window is full would miss those that stay just inside it.
