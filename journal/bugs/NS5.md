# NS5: the advice for a folder from a live backup left a gap

**Found by** a model acting as a tester, on the first fixes to the sinks.

**How it showed.** `tar` listed the files, and read `.marked` 3 s later. The copy was refused, but the advice's `--after` was the note's.

**Cause.** The note was taken for the folder's end wherever it was later than the files.

**Fix.** While any marker's file is left, the advice and the dropping of repeats go by that. The note still decides whether a folder is refused, so a reader that leaves an old file behind stops nothing.

**Cost.** A restart between a note and its marker repeats that interval's changes, as in v0.8.0.

**Test.** `TestThirdPartyAdviceGoesByTheFilesOfAFolderThatWasCopiedLive`.
