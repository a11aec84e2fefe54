# GS2, GS3: the first rule for a marker that a reader has left

**Found by** a model acting as a tester, on the fixes of this release.

**How it showed.** After a restore, a sound folder with one old marker was refused for good (GS2). And a live copy whose last marker was before the backup's checkpoint had its note believed, so that changes were dropped (GS3).

**Cause.** [GT2](GT2.md)'s fix lowered the note below the bookmark, before comparing them. And it took any marker from before the checkpoint for a reader's leftover, though a copy's can be that old too.

**Fix.** The note is settled after the comparison, and never below the checkpoint or the bookmark. Against the files it is believed only on the operator's word, and where a reader has deleted all else.

**Cost.** After a restore, a sink whose folder's last marker is before the checkpoint is refused until it is given `--after`, [as a webhook's is](GR1.md). It would otherwise repeat all since the backup, behind its markers (GR6), or pass what a copy lacks between that marker and the checkpoint (GS7). The refusal has the steps for both, since only the operator knows which it is.

**Test.** `TestANoteIsNotBelievedOfAFolderWhoseMarkerIsBeforeTheCheckpoint` and `TestNorDoesAFolderWhoseReaderHasLeftOneOldMarker`.
