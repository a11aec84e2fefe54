# A note is believed only where it was written

## The problem

Readers may delete a folder's files, so a sink keeps a note of how far the folder goes. A copy that is made while the sink writes can list the files first and read the note later.
Four fixes ([NS5](../bugs/NS5.md), [GT2](../bugs/GT2.md), [GS2 and GS3](../bugs/GS2-GS3.md), [GA2 to GA4](../bugs/GA2-GA4.md)) each guessed from the files that were left which of the two it was, and testers, all models, broke each.

They had to. Take a sound folder whose reader has deleted all but one old marker, and a copy whose listing ended at that marker. They have the same names and bytes. The first must not get its changes again, and the second must. **No rule that reads only the contents can be right.**

## What must hold

1. No marker is written unless every change up to it has been in that folder.
2. No change follows a marker that covers it.
3. A sound folder is never refused, whatever readers delete, wherever its sink was killed, and after any restore.
4. A refusal changes nothing, and its advice works.

## The rule

Each note has a *seal*: something that the file system or the server gave it, and gives anew to any copy.

> A note is believed where it was written. A copy goes as far as its files show, or as the operator says.

| | The seal | The operator vouches for a whole copy by deleting |
|---|---|---|
| Folder | The inode and time of birth of an empty folder in `.marked`, which has those in its name | `.marked/sealed` |
| Bucket | The path, version and time of `.seal-0` or `.seal-1`, written in turn and named in `.writer` | Both |

A copy's files show its note if they include the last one before that, or a marker as late. Otherwise it needs `--after`, which must reach what the subscription will not send again. A gap in its files' numbers is refused whatever is given.
A note of v0.8.0 has no seal, and is believed. A sink of v0.8.0 drops the seal with its own first note, so the two can share a group. The rule no longer asks whether there was a restore, whether there are parts, or how many files are left.

## Options

| Option | Verdict |
|---|---|
| Always believe the note | v0.8.0's. The model finds a marker past a gap |
| Believe it only if no marker is left | The same, which is GA4 |
| Go by any marker that is left | The model finds a change behind its marker, which is GT2 |
| Never believe it | The model finds a sound folder refused |
| The sink deletes the files, or keeps a receipt for each | Breaks every reader of v0.8.0. A copy would have the newest receipts too |
| Name the note in the files' own listing | Right for `tar`, but not for a copy in two passes, nor for a listing that takes several calls |
| One seal for the life of the folder | `rsync --delete` puts a copy back around it |
| The time of the last change, in place of birth | `chown -R` alters it, and Kubernetes does that at each mount |
| An unfinished upload as a bucket's seal | No copy has it, but servers expire them |
| **A seal for each note** | Ships. An inode alone had been rejected since those are reused, which the time of birth settles |

## The model

`TestEveryShortHistoryOfAFolder` calls the sink's own rule. It searches every order of: each step of a run, a kill after any, a stale run beside its successor, a reader that deletes any file, one copy whose files and note are taken at any two moments and put back at any third, a backup and a restore, and every true `--after`.
It has two changes and two runs, and takes seconds. With three runs it has 12 million states, and was run once. It was written before the code, and found three faults in the first design:

- An `--after` was believed for a copy that took the folder's place after the sink had started. It now counts only for the note that the sink first saw.
- A stale run, whose staging folder came back with a copy, added a file behind a marker. The seal is now checked before each file.
- An older copy that came between `--after` and the first bookmark was passed. A folder that is behind its checkpoint is now [filled](../bugs/JU1.md).

## What is not proved

Each of these is the same, byte for byte and inode for inode, as a case that must go on.

- Files that are deleted unread from the folder itself, or by a tool that puts a copy back and leaves the note alone.
- A copy of an S3 server's own disk, or a replica under the same bucket's name, that was not made at one moment. Likewise a copy that is put back within the second of its seal.
- A copy that missed its first files, or the last of one run. Its own markers then pass the gap, before any sink has started.
- A copy from before the first note, if the subscription has no bookmark, as just after an `--after`. It is a new destination. The model found that with three runs, and now allows it.
- In a copy whose files readers have deleted, nothing shows how far each part had got. `--after` is the lowest, so the others repeat changes, which the reader's rule drops. `go run ./test/known GA4` shows it.

The model lists a copy's files at one moment, and has one part. Gaps in a listing, and several parts, are tested on the real programs in `sink_copy_test.go`.

## Cost

Where a machine is told no time of birth, as over some NFS, the inode alone is the seal, and a copy that happens to get the same one passes.
A folder that is moved to another file system, and whose readers have deleted its files, is refused until the operator vouches for it. So it is at each start on a file system that does not keep inodes' numbers.
A folder makes two more empty folders for each marker, with no more syncs. A bucket makes five more requests for each marker, and one for each file.
