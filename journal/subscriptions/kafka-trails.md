# A Kafka sink writes only behind records that it has read back

## The problem

The first proofs for a topic were five guards: the sum of its ends in the bookmark, each partition's end in memory, each partition's last record in memory, a comparison of markers across partitions, and the offset of each write.
Testers, all models, got past them three times ([NS2](../bugs/NS2.md), [NA1 and NA2](../bugs/NA1-NA2.md), [NA4](../bugs/NA4.md)). A sum can be made up, memory is neither shared nor kept, and a check after the write is too late for readers that take aborted records.

## The rule

Kafka loses only a partition's end, and only when its broker restarts or its leader changes.

1. A part's *trail* is the offset and a checksum of its last record in each partition. A topic that has those records, and [their commits](../bugs/GS1.md), has all that the part wrote. It is saved with each checkpoint.
2. A producer opens its connections, and then reads back what its records are to follow: its own trail, [the markers that its sink found](../bugs/GS4.md), and before a marker every other part's.
3. It sends records only over those connections, and to those leaders. Anything else ends the transaction, and the next producer begins at 2.

Nothing is read back while no connection or leader changes. After one has, the part that marks reads three trails of each other part, since any later one was synced afterwards, and so proved by its own part.

## Options

Only the last was built.

| Option | Verdict |
|---|---|
| Leader epochs in place of checksums | Exact under compaction too. But they can repeat when a whole cluster is put back, and the fake broker does not raise them at a restart, so it could not be tested |
| The producer's sequence numbers, as a condition on each write | They begin again with each transaction since Kafka 4, and say nothing of other parts |
| A digest of fixed length, worked out again from the topic's tail | Repeats and compaction both defeat it, unless each record names its run and transaction |
| Send everything again from the last marker after any doubt | Needs a round among the parts, or one resends behind another's marker |
| Read back inside the connection's write | A slow link would time that write out for ever |
| Have the client make no retries | It follows a broker's hint to a new leader all the same, and would fail on the usual `CONCURRENT_TRANSACTIONS` |
| Read every part's trail before every marker | 4,096 requests a second for 64 parts and 64 partitions |
| **Trails, and a connection that refuses** | Ships. It parses each request that it sends, for the partitions' numbers |

## What is not proved

- A trail's record that compaction or retention has removed counts as there, if the partition is long enough. To hide a loss, other producers must make up its length, and their records be removed too, before a sink looks.
- A leader that is replaced, loses records and comes back between two checkpoints, with its connections unbroken, shows only in the offsets of the next write.
- All of this has met only franz-go's fake broker.

## Cost

A bookmark has 12 bytes a partition, where it had 24 in all. What is over 1 KiB shares the room of long keys, and a subscription's may have 1 MiB together. So parts times partitions can be 87,000 at most, and a sink beyond that is refused at its start.
Each part's save is answered with every part's bookmark. A sync and a marker each ask for the leaders and try their connections, in place of asking for the ends.
