# ZF1: a folder sink skipped by the marker of a part that had other keys

**Found by** a model acting as a tester, on the programs of d72d2350.

**How it showed.** After a restore a group was made again with another cut. Its sink continued the old folder, and 20 of 20 changes were in no file.

**Cause.** A source had the whole range, but a folder's markers are each part's own.

**Fix.** A folder knows its subscription's cuts too, and refuses other ones.

**Cost.** Such a group needs `--split-at` with the old keys, or a new folder. A folder that only v0.6.0 has written knows no cuts, so there `--after` is the operator's word for them.

**Test.** `TestAFolderIsContinuedOnlyWithTheSameParts`.
