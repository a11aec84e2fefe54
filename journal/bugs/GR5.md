# GR5: a folder with parts could not be continued after a restore

**Found by** a model acting as a tester, on the fixes of this release.

**How it showed.** A subscription that was newer than the backup was made again with the same `--parts`, which now cut elsewhere. Its sink was rightly refused, and nothing said where the old cuts had been.

**Cause.** Only the lost cluster had them. The destination kept a hash.

**Fix.** A folder or bucket keeps them in `.parts`, and the refusal prints them as `--split-at` flags. Letting the sink go on with other cuts would mix two parts' markers.

**Cost.** One more small file, and one read at each run's start. A folder of v0.8.0 gets it from its first new sink.

**Test.** `TestAFolderIsContinuedOnlyWithTheSameParts`.
