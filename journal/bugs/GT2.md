# GT2: one old marker that a reader had left brought changes back

**Found by** a model acting as a tester, on the fixes of this release.

**How it showed.** After a restore, the part of a folder that was ahead got its changes again, behind markers that covered them.

**Cause.** Since [NS5](NS5.md), any marker's file counted against the note, however old.

**Fix.** A marker counts as none if it is a part's only file, and is older than the operator's `--after`. A folder without parts goes by its files, since `--after` is then its own last marker. [A wider rule](GS2-GS3.md) came first, and lost changes.
Reading this found a loss beside it: a note that was doubted stayed in place, so a second sink believed it once a reader had deleted the markers. It is now lowered at once.

**Cost.** A reader that leaves several old files, or a marker which is newer than another part's last, still gets repeats after a restore. That looks exactly like NS5's copy, for which believing the note would lose changes. Telling a copy by its inode was rejected, since those are reused.

**Test.** `TestAnOldMarkerThatAReaderHasLeftBringsNoChangeBack` and `TestANoteThatWasDoubtedHidesNothingFromTheNextSink`.

**What failed.** The tester's case went on failing now and then. In nine runs that logged the markers it failed once: in the only run in which the marker that was left was newer than the other part's last, as the cost above says.
[Sealed notes](../subscriptions/sealed-notes.md) replaced this fix, and its cost. `TestNorDoesAnyOtherFileThatAReaderHasLeft` leaves several files.
