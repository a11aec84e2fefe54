# What Raft libraries and engines leave to a store

hashistore kept the kit's four rules, passed `storetest`, and lost confirmed writes after one fault ([JK5](../bugs/JK5.md), [JK2](../bugs/JK2.md), [JX1](../bugs/JX1.md), [JW4](../bugs/JW4.md)). The rules had trusted a library to be the Raft of the paper.
They now say what a store must do whatever its library does, and the suite makes each fault. hashicorp/raft v1.8.0 was compared with v1.7.3, and changes none of this. Options that are not marked as built were rejected by reading the library.

## Keeping a copy from campaigning

| Option | Outcome |
|---|---|
| Refuse its votes in the transport | A sole voter sends none |
| Fail its write of its own vote | It has raised its term by then, and deposes the true leader every second |
| Always send a snapshot, as raftstore does | The newest may also be from when the founder was alone |
| An endless election timeout until it has caught up | Built. The library then never forgets a dead leader, so the store goes by the last contact |

## Installing a snapshot

| Option | Outcome |
|---|---|
| `IsMonotonic`, so that the library empties the log | Built by the tester, and passed the case. But the library keeps the old log's end in memory, and votes and refuses appends by it. A snapshot that comes twice deletes entries that were acknowledged. A crash leaves the old entries |
| Stop the copy, save the snapshot, and start it again | Built. One function cuts the log at every start, so a crash needs no other path, and old folders are mended |

## Noticing a missing file

| Option | Outcome |
|---|---|
| A chain of records, kept by the kits | `storenode` could. But `storekit` cannot delete a record, stores that exist know only two names, and no record says anything of a store's other files |
| A list of files beside Pebble | It must follow the renaming of logs, costs syncs while writes wait, and is wrong after an older program has run |
| Sequence numbers in Pebble's logs | It would cover old folders too. But a missing first log shows only in the manifest, whose format is internal |
| Each batch deletes the key that the one before set | Built. A gap leaves a key behind |
| The count of saves, in each of Pebble's logs | Built, for [old folders](../bugs/JW4.md#folders-of-v080). It misses a log with no save |
| hashistore: a count in each log | A second transaction for each write |
| hashistore: bbolt's own count, in the kit's record | Built |

So the rule and its check are in the kits, and the mechanism in each example. node and raftstore have the same file for it, since each must stand alone when it is copied, and the SDK takes no dependency on Pebble.

The first guess was that refusing is enough. A refusal must also change nothing ([NK2](../bugs/NK2.md), [NK6](../bugs/NK6.md)).

## Other leads that were mended

hashistore could discard history while it took a snapshot, and so bring a deleted value back. Both now take one lock. It also took a copy before `Open` in a restored cluster, which `Admit` now refuses for every store.

## What it costs

Requests a second from 32 clients, with values of 100 bytes, in three alternate runs of 4 s. A replica, the stores and the load shared four cores of a busy machine, with the folders in memory.

| | v0.8.0 | Now |
|---|---|---|
| hashistore with three peers, writes | 4,159, 3,965, 5,008 | 4,609, 5,061, 4,864 |
| Its reads | 5,864, 6,944, 8,319 | 15,611, 17,688, 15,676 |
| raftstore with three peers, writes | 4,993, 4,731, 7,165 | 7,544, 4,821, 5,012 |
| node, writes | 11,980, 10,337, 11,190 | 10,109, 10,834, 12,797 |

Reads gain by sharing their questions to the peers. Seven earlier runs of hashistore did not fix which store led, so that some requests were redirected: they gave 4,015 to 5,768 writes before, and 2,813 to 4,572 after. raftstore's runs have that noise too.

## Runs under random faults

A tester's chaos test passed all nine runs that began, each on new seeds: five on hashistore, three on raftstore and one on node. Two of raftstore's were of a build that cedes at once ([ZS3](../bugs/ZS3.md)).
Its mode that cuts links by routing rules could not start its stores, and was not run.

| The outside checker, for 100 s on four cores | Result |
|---|---|
| raftstore, twice, and hashistore, twice | No promise broken |
| hashistore with every sink | Only Debezium's topic lacked changes, and those printed were deletes. That fits its leaving out deletes of absent keys, which this checker does not know. It was not traced |
| hashistore, twice, with two packages of tests on the same cores | Feeds had not recovered 30 s after the faults. Nothing was lost or wrong. Stores took about 10 s to start, and in one run feed servers could not be dialled, so the cause is probably the cores. The same seed passed alone |
| v0.8.0, with the same seed and tests beside it | Passed, with a recovery of 29.8 s |

`TestOwnership` failed once beside the first of those starved runs, and its log was not kept. It passed four times afterwards, twice under the same load.
