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

## Not tested

Amazon's own service, TLS to the endpoint, and a full bucket. The fault tests kill the sink, a feed server and MinIO, and not the leader.
