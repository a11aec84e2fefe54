# Sinks and backups in S3

A path in S3 gets the folder sink's files, under the same names and the same rules about whose path it is. The client is minio-go, which is given its endpoint and static credentials, and so asks no other address.

## Fencing a replaced sink

A folder fences by taking away the directory from which a run renames its files. S3 has no such thing: a write can depend only on the object that it writes.

| Design | Why not |
|---|---|
| Dense names, each written with `If-None-Match` | Readers may delete what they have read, which frees the name for a frozen sink. The names would differ from a folder's. |
| Write to a staging name, then copy | The successor deletes what is staged, but a frozen sink can stage again. Every byte is written twice. |
| Check a lease before each write | The sink can freeze between the two. |
| **Name each upload in `.writer`, by `If-Match`** | Chosen. It takes four requests for a file in place of one. |

A file is a multipart upload, which appears only when it is completed. Its run first names it in `.writer`. A successor aborts the upload that it finds there, and replaces `.writer`.
So the old run can neither complete the upload that it had named, nor name another. `TestThirdPartyS3TakesNothingFromASinkThatWasReplaced` holds a completion on its way until the successor has marked.

A server that ignores conditions would fence nothing, so each start makes two writes that must fail, and refuses a server that takes either.
A sink that is killed between beginning an upload and naming it leaves an empty upload, which no reader sees.

## Backups

`backup` and `restore` take the same URLs, and `-`. `--every` writes into a folder or path under names that sort by time, and `--keep` deletes only files with such names, after a newer one is whole.

## Figures

The destination alone, without a feed, on three shared cores with MinIO's data in memory. Each of three rounds was 30 MB of values, a sync and a marker.

| Values | S3, in seconds | A folder |
|---|---|---|
| 100,000 of 300 bytes | 0.99, 0.82, 0.85 | 0.53, 0.45, 0.50 |
| 300 of 100 kB | 0.65, 0.48, 0.61 | 0.26, 0.26, 0.35 |

From a store to the checkpoint, as [the table is timed](table-sink.md#rates) but with `-run S3Rate`, on eight cores and a disk: 114,885, 134,378 and 118,450 changes of 300 bytes a second, and 595, 641 and 512 of 100 kB.
Those values are random, so they are written as hex, at twice their length. The host stole 23, 0.5 and 8 core-seconds of the whole machine in the first three runs, and 0.9, 0.6 and 20 in the others.

A run writes one file at a time, so a distant bucket will be slower.

## What an independent trial found

It lost none of 72,000 writes under faults, and tried TLS, a full bucket, values of 8 MiB and `--after`.

- Two series on one path with `--keep 1` deleted each other's backups, and left none. Each now deletes only those before its own.
- On MinIO an object hides the names below it. A backup refuses to be that object, and a sink refuses a path that it cannot list.
- A frozen server held a backup up without end. A try now ends after 20 s of silence, and a backup's request has three.
- A rule that expires old objects also takes `.id` and `.subscription`, and the sink's next start is refused. The manual warns of it.

The trial was repeated after these fixes. One sink passed, with 23,904 writes. A group's run failed before its changes were compared: a killed MinIO left an object's data without its description, and listed that as a folder, `NAME.jsonl/`, which the trial's reader tried to get.
With a reader that skips folders and the same comparison, a group passed with 37,025 writes, though no such folder arose in that run. A bucket over its quota ended `backup --every` (SB1), since MinIO answers that with 400. It is now waited out. Only `SSL_CERT_FILE` gives a backup another authority.

Amazon's own service was never tried. The fault tests in CI kill the sink, a feed server, the leader and MinIO, under load.
