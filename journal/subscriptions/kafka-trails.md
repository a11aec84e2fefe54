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
- All of this has met only franz-go's fake broker. Debian and conda-forge have only clients.

## Cost

A bookmark has 12 bytes a partition, where it had 24 in all. What is over 1 KiB shares the room of long keys, and a subscription's may have 1 MiB together. So parts times partitions can be 87,000 at most, and a sink beyond that is refused at its start.
Each part's save is answered with every part's bookmark. A sync and a marker each ask for the leaders and try their connections, in place of asking for the ends.

## Where a trail has no room

A sink is refused, before it writes, if parts times partitions pass 87,000 or others have taken the room. v0.8.0 had no such limit, and no proof. The step is a subscription with fewer parts, which can go on in the same topic.

| Option | Verdict |
|---|---|
| More room | 64 parts and 10,000 partitions would put 8 MB into the log each second, and into each answer |
| Keep the trail in the topic, and its digest in the bookmark | Only one part writes markers, and it learns the others' trails from their bookmarks. Any other record is new to readers, and compaction removes it |
| Only a digest, worked out again from the topic | Each record must name its run and commit, each proof reads every partition back to an old marker, and compaction then refuses a sound topic |
| One trail for all the parts | A part can write behind another's loss, so the last record proves only itself. Merging needs a round among the parts before each checkpoint, which a stuck part would hold up |
| Keep it as a consumer group's offsets | Needs a right that sinks of v0.8.0 lack |
| Wait for a marker before writing to more partitions | The contents touch them all before the first marker |
| [Keep the newest witnesses that fit](../../experiments/sinks/newest-witnesses.patch) | Built, and taken out again. 64 parts ran on 1,500 partitions. But its own case showed markers passing the loss of a record that had been left out, and a refusal is better than that |
| **Refuse** | Stays: `TestASinkWhoseTrailsHaveNoRoomIsRefusedBeforeItWrites` |

## A restart read every trail for every part

Timing that showed worse. Each run read back all the parts' trails, with two fetches for each witness: half a million for 64 parts and 64 partitions.
Now a run reads only its own, since its sink has read all at the start, and the part that marks does so again. And witnesses in one partition share a fetch: `TestWitnessesThatLieTogetherAreFetchedTogether`.

Seconds from a restart to a new checkpoint, with every part in every partition. One run each on `kfake`, on three cores that other tests kept full.

| Parts, partitions | v0.8.0 | Before | After |
|---|---|---|---|
| 64, 64 | 0.4 | 55 | 2.7 |
