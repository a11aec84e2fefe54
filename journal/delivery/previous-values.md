# Previous values

**Problem.** A change said what a key holds, and not what it held. In a trial, the only way to learn that was one `watch --contents --until` for each change.
Feeds that do not ask must pay nothing, and a program of an earlier release must never give a wrong or missing value.

## Where the value comes from

Only the chosen design was built. The others were weighed by what they would add.

| Design | Why not |
|---|---|
| Stores send it with every commit | Every write reads first, and every relay and log carries twice the bytes, whoever asks |
| Stores send it for the ranges that someone asks about | That interest must reach each store through the relays, follow moves, and be joined to history without a gap. The log gets two forms, and every store a new duty |
| The subscriber keeps the range's contents | Memory as large as the range, and reading all of it at each start |
| Sort into transactions, and read the contents before each lot | One timestamp for a whole scan, but one open write holds up every key, and a feed server sorts for each consumer over HTTP |
| A new kind of scan, with a timestamp for each key | One read in place of two. But no store of v0.7.0 could answer, and each one not written in Go would have to learn it |
| **Ask about each batch, by the scans that stores have** | Chosen |

Stores already keep each key's value as of the retention point, and every change since. So the value before a change is the contents of one key, one timestamp earlier, and it is there for as long as the change is.

The Go client gathers what has come, and sends the keys and timestamps as a request for contents. So shards, failover, long values, pages, memory and a tenant's limits are the existing code.
The feed server reads many keys at once, with two scans for each store: what they held before the earliest change, and their history since. Whatever is not plainly complete is read alone, by the reader that waits out moves.
Nothing is remembered, so a repeated change gets the same answer. HTTP and gRPC run the Go client in the feed server.

A server of v0.7.0 ignores the new field, and sends real contents. An answer has the timestamp of the change that was asked about, and contents are all earlier, so the client sees that and ends with an error.
gRPC has a method of its own for the same reason. A named subscription refuses a subscriber that does not repeat its settings, so an old sink cannot drop them. An old `watch --name`, which only looks, cannot be refused.

Contents have `before: null`. A key's last change may be years old, and what it replaced is gone.

## Figures

`bench/feeds/previous-values.json`, cut to 12 s, on eight cores: 50,000 writes of 280 bytes a second, a fifth of them to hot keys, with 10 splits, merges and moves a second. All runs were void, since the host stole time.

With 16 subscribers to every key and 200 narrow ones, none of which asks, in turn:

| Cores | Before | After |
|---|---|---|
| Feed servers | 0.68; 0.77; 0.73 | 0.68; 0.75; 0.75 |
| Subscribers | 0.52; 0.60; 0.59 | 0.52; 0.56; 0.56 |
| Stores | 0.70; 0.82; 0.75 | 0.69; 0.77; 0.77 |
| Core-seconds stolen | 0.9; 8.3; 1.0 | 1.6; 4.7; 3.6 |

With one subscriber to every key that asks, beside eight that do not, in turn. At first a round ended at the first key that was moving, and dropped its other answers. It now waits for that key, and asks again only about what is unknown.

| | At first | Now |
|---|---|---|
| Its delivery p99, in ms | 774; 1,262; 1,196 | 909; 477; 872 |
| The others' | 108; 204; 383 | 123; 97; 110 |
| Stores' cores | 1.54; 1.49; 1.51 | 1.46; 1.35; 1.43 |
| Feed servers' cores | 1.06; 1.07; 0.99 | 1.05; 0.97; 1.07 |
| Core-seconds stolen | 2.2; 1.5; 1.0 | 2.3; 0.5; 1.2 |

So a previous value costs these stores about 13 µs. Without moves, one earlier run had a p99 of 266 ms. On a machine with a load average in the hundreds, the first version fell 3 to 6 s behind.
In one run, 100 such subscribers to 1,000 writes a second took two cores of the feed servers, and had a p99 of 1.1 s. Thousands were not tried.

Three runs of 40 s with kills, pauses and cuts of stores, feed servers and the leader, open writes and values of up to 3 MB checked 738,000 previous values, and none was wrong.

## A backlog

A backlog of 200,000 changes took 1.5 to 3.9 s with previous values, and 0.06 to 0.3 without. The profile showed scans, not reads: each costs the two sides about 80 µs, however few keys it has, and each round makes two for every store.
A hosted stream asked about 256 KiB at a time, which over 600 stores is about one change for each scan. The Go client's rounds had 14.

- A hosted stream now takes more from [the memory for long values](waiting-holds-nothing.md) while that is free, up to the Go client's 8 MiB. It waits for none, and gives it back with the batch.
- A round may be four times as long, shared out among the questions under way, so a crowd has the memory that it had.

These are two runs each of `bench/calls`' backlog on 600 stores and 60,000 regions, on 13 cores of a shared machine. Only the second change acts on the Go client.

| | Before, s | Now | Core-seconds of the feed server, before | Now | Of the stores and the reader, before | Now |
|---|---|---|---|---|---|---|
| Go client | 1.62; 1.35 | 1.20; 1.18 | 3.4; 2.7 | 2.0; 2.0 | 4.3; 4.4 | 3.0; 3.6 |
| gRPC | 3.13; 3.16 | 1.28; 1.38 | 9.2; 9.1 | 2.6; 2.9 | 8.5; 8.7 | 3.6; 3.9 |
| HTTP | 3.50; 3.51 | 1.25; 1.18 | 9.1; 9.2 | 2.4; 2.3 | 8.7; 8.7 | 3.3; 3.0 |

**It is still four to twenty times a plain backlog.** The reads themselves take the stores 1 core-second, which real ones would share. About 0.5 s is on one goroutine at a time: gathering, sorting, planning and answering, with one question under way.
So the limit of this design is about 0.5 s, and of two questions at once about 0.3. A stalled consumer can now hold 16 MiB of that memory, and others' long values then go through the disk sooner.

| Not built | Why |
|---|---|
| Take a value from the key's earlier change in the same batch | A repeat can come without the changes that followed it, so neighbours in a batch need not be neighbours in the key's history |
| One scan with a timestamp for each key | It halves the scans, which are now the lesser part, and the two would have to stay for older stores |

## What it costs

- A store must tick past a change before it is asked, which is most of the delay.
- Each subscriber that asks costs the stores two reads a change. Those with the very same batch share them, and others do not.
- Changes pass in order, so a store that dies with changes unanswered holds up the whole feed. If that lasts longer than the retention window, a feed without a name can expire where another would not.

## Several prefixes

A feed of the whole span with a filter would have carried the keys between, waited for their open writes, and been refused to a tenant. So each range has a feed of its own, and the union is resolved as far as the last.
A named subscription keeps the span as its range, which its parts cover, and the ranges beside it. Each part starts inside one, so none is empty.

## Debezium's format

It was checked against the pages on the PostgreSQL connector's events and on `ExtractNewRecordState` in Debezium's repository: the envelope's fields and which are optional, the four values of `op`, the two `ts_ms`, a key with its own schema, and a tombstone after each delete.
No Kafka Connect or Debezium program has read it. One difference is meant: those pages show `snapshot` as a boolean, and an event of version 3.0 has text, as ours do.

A sink needs its markers in the topic, and Debezium's readers expect nothing but events there. A heartbeat would pass through to a table as a row, and text that is not JSON stops a connector. So a marker is a tombstone, of a key that no row has.
