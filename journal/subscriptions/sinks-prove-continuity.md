# Every run of a sink proves that it continues its destination

## The problem

A sink checked its destination once, and then trusted it. Testers, all models, found markers past gaps after a lost mount, a bucket that went back, an emptied topic, a copy of a folder and a trial restore.
Only PostgreSQL's sink noticed, because its timestamp is written before the checkpoint. Elsewhere a marker follows the checkpoint, so a destination that was behind looked like one whose sink had crashed.

## The rules

1. `Sync` leaves a durable note of how far the destination goes, and fails if that is no longer what the run left.
2. The checkpoint is saved with that note, as its bookmark.
3. Any doubt ends the run. Every run, and every start before it takes anything over, compares the destination with the bookmark.

| Destination | How far it goes | What shows a loss during a run |
|---|---|---|
| Folder | The name in `.marked` | Its working directory, which is renamed after each file |
| Bucket | The timestamp in `.writer` | `.writer`, read before each write of it, and the ID |
| Topic | Its last marker, and [each part's last record in each partition](kafka-trails.md) | Those records, read back before anything goes over a new connection or to a new leader |
| Table | `resolved`, against the checkpoint itself, and [a total of its rows](table-proofs.md) | The same, in each commit |
| Webhook | It cannot be asked | Nothing but its status |

## Options

These were weighed by argument. Only the last was built.

| Option | Verdict |
|---|---|
| Compare the last marker with the checkpoint | A crash leaves it behind too |
| Write the marker before the checkpoint | One rule with no note. But a group's marker in Kafka must follow every part's checkpoint, and a reader that ignores transactions would see changes after an aborted marker |
| Keep the note only at the destination, with a flag that it is kept | A copy from before the upgrade, or before the first note, lacks the flag |
| Keep Kafka's note as a consumer group's offsets | It needs a new right, and expires after a week |
| A record of progress from each part in each partition | Readers would get markers that fall, and 64 times as many |
| Send again from what the destination has | The history before the checkpoint may be gone. The refusal's advice does that, and keeps the history first |
| **A bookmark in the log** | Ships, from cluster version 9. Before that, a sink compares only with what it remembers |

## What is not proved

- A destination of v0.8.0 has no bookmark. It is [filled from its last marker](../bugs/JU1.md), if it has one.
- A copy's note can be later than its files, so [notes are sealed](sealed-notes.md), which has its own list.
- A topic has [its own list](kafka-trails.md#what-is-not-proved).

## What failed

- The first sum had only the partitions that a run had written, which proved almost nothing for a group's part. It is now read from the brokers, with their leaders' epochs, so that a deposed leader cannot report a loss.
- The sum alone let one partition's loss pass ([NS2](../bugs/NS2.md)), and so did the guards that were added to it. [Trails](kafka-trails.md) replaced them all.
- The search for the last marker took aborted ones, so a sink that had noticed a loss could have hidden it from the next. Passing over them had [its own fault](../bugs/GR4.md), and now none is written behind a loss.
- The table of events found that a sink with another `--format` showed a webhook a new ID before it was refused.

## Cost

`go test -tags thirdparty ./test/thirdparty -run S3Rate -rate-dir DIR`: a million changes of 300 bytes, on four cores of a busy machine, v0.8.0 and this in turn.
MinIO took 163,608 and 157,758 a second before, and 134,775 and 158,623 after. Three earlier runs of v0.8.0 gave 135,476 to 157,955.
A folder has one more sync for each marker, and a topic two more requests. Neither was timed.
Once `.writer` was read before each write too, one more pair gave 158,606 and 129,390, so S3 may be up to a fifth slower.

With trails and sealed notes, v0.8.0 and this were run in turn, three times each, on three cores of a shared machine. A sink starts behind a million changes of 300 bytes, and is timed to its checkpoint, which moves once a second. The store and `kfake` run in the test's process, and PostgreSQL is in memory.

| Seconds | v0.8.0 | Now |
|---|---|---|
| Kafka, 8 partitions | 3.1, 2.1, 3.1 | 2.1, 3.1, 3.1 |
| The sink's CPU for that | 2.5, 2.6, 2.6 | 2.4, 2.9, 2.5 |
| MinIO | 6.2, 5.6, 5.4 | 6.6, 6.5, 6.4 |
| PostgreSQL | 5.3, 6.4, 5.8 | 8.7, 8.2, 8.8 |
| A restart on that table, with the check of its rows | 1.1, 1.1, 1.1 | 1.1, 1.1, 0.6 |
| The first start on the table of v0.8.0, which counts the range too | | 17.8, 18.4, 16.2 |

So Kafka's cost is below what this can show, a bucket takes about an eighth longer, and a table half as long again. The count's time was not broken down. The test's store, which sorts its keys for each read, may have most of it.
