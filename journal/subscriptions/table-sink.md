# A PostgreSQL table as a destination

**Problem.** A copy in a database had to be written by hand: the SQLite example has 296 lines, and three rules of which each can be broken silently.

**Chosen.** Changes are copied into temporary tables as they come. At each resolved timestamp one request checks the writer's number, merges what that timestamp has passed, and records it.
The checkpoint follows. So the table is never behind the checkpoint, and one that is found behind has lost commits and is refused. Any trouble with the connection ends the run, and the next begins at the checkpoint.

| Option | Why not |
|---|---|
| A lasting table of pending changes, merged after the checkpoint is saved | It would allow parts. But every change would pass the log twice and leave dead rows, and the table would trail the checkpoint, which hides lost commits |
| Changes held in the sink's memory | Contents and backlogs have no bound |
| A transaction that the client ends | A frozen sink would hold its locks, and so its successor |
| `INSERT ... ON CONFLICT` | It needs a unique B-tree, which takes no key over 2,704 bytes. `MERGE` works with a hash index too, and costs only needing PostgreSQL 15 |

None of those was built. A subscription with parts is refused, since each part would stand at a timestamp of its own.

## Rates

`go test -tags thirdparty ./test/thirdparty -run TableRate -rate-dir DIR -rate-values N`: a million changes or 500 MB, to uniformly random keys, written as fast as the store takes them.
The time ends once the checkpoint has passed the last, so it includes up to a second of waiting for a resolved timestamp. The plain client has the same changes at hand, and merges them in ten lots.
PostgreSQL 15 with default settings, the store, the servers and the sink shared three cores with other work.

| Changes a second | Sink | Plain `COPY` and merge |
|---|---|---|
| 300 bytes, one staging table | 91,101 | 115,735 |
| 300 bytes, two that take turns | 110,172; 103,572 | 109,366; 107,207 |
| 100 kB, one staging table | 563; 571 | 1,580; 1,411 |
| 100 kB, two | 960; 1,127 | 1,377; 1,413 |
| 300 bytes, later, on eight cores | 105,243; 130,903; 114,787 | 112,601; 142,511; 102,329 |
| 100 kB, likewise | 1,062; 1,102; 908 | 1,512; 1,430; 1,256 |

In those last runs the host stole 90, 1.3 and 19 core-seconds of the whole machine, and 1.9, 2.7 and 30.

**What failed.** At first the changes after a resolved timestamp were copied aside and back, so that the one staging table could be emptied. Behind a backlog those are most of them.
Two tables now take turns, and each is emptied once all of it has been passed. The runs did not alternate.

A model acting as a tester found a loss: a transaction checked only the writer's number, so a dump that was restored under a running sink, or a table swapped for another, went on with a gap.
It now also checks the timestamp and the table that it expects. A table that was made unlogged came back empty from a crash, and is now refused. Frozen sinks, a full disk, a standby, a failover that lost 8 s and odd URLs all held.
