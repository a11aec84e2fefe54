# Three faults in the feeds, found after clients began to merge shards

**Found by** a model acting as a tester, which wrote none of the code. It read the merging, the log, history and the relays. It then ran four feed servers as processes under kills, freezes,
damaged log files, stores cut off, moving regions, long transactions and values of up to 7 MiB. Go and gRPC subscribers came and went, and every change was held against the stores' disk.
Some runs mixed in replicas, feed servers, stores and clients of 30a1359. No change was lost, misordered or late.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| Contents repeated keys, if a server was lost just after a long value. Found by reading, and then shown on processes | The client joined later batches to the value's last part, and resumed from the long value's key. The model of the merging has streams of its own, which join nothing | Nothing is joined to a last part | `TestNothingIsJoinedToTheLastPartOfAChange` |
| A relay kept a long batch that it had been told to give up, for as long as its follower had no room. Six catch-ups of one slow server can fill the pool that every store's live batches need. Found by reading, and shown only on a simulated clock | Catch-ups used to have memory of their own. In one pool, giving way ended the connection to the store, but not the wait | The stream ends, and its followers wait for room without it | `TestAStalledServerKeepsNoLongBatchFromOthersAndMissesNone` |
| Contents ended in `ErrExpired` when a store was down for longer than the retention window. The last release has the same rule | Retention waited only for readers of history | It waits for readers of contents too | `TestProgressStaysWhereASubscriberWaitsForContents` |

**A false alarm.** The judge took the true contents when their first key came, and then saw keys that it did not expect. Now the first shard gives its contents while a later one still waits for an open write that belongs in them.
So a judge must compare at their end.

**Left.** In two runs of three, a gRPC reader that took 130 to 170 messages a second, hundreds of MiB behind, got no resolved timestamp in the 70 s after the last fault. Where that was recorded, changes were still coming.
In the third run everyone had finished after 42 s. The likely cause is that each piece shortens its windows of history only after 64 MiB of its own, and begins again if its server is lost. It was not traced, nor compared with 30a1359.
