# NA3: the advice for a bucket from a live copy left a gap

**Found by** a model acting as a tester, on the later fixes to the sinks.

**How it showed.** A copier listed the path, and read `.writer` 2 s later. The advice's `--after` skipped about 160 changes.

**Cause.** [NS5](NS5.md) was mended only for folders.

**Fix.** A bucket goes by its last marker's object too, for the advice, and whenever its note is past the checkpoint.

**Cost.** A listing of the whole path at such times.

**Test.** `TestThirdPartyAdviceGoesByTheFilesOfABucketThatWasCopiedLive`.

The first form of this fix let the files count for more than a note that was gone, and so advised an `--after` that the next sink refused. `TestThirdPartyAPartOfABucketThatIsEmptiedStopsTheSink` caught that. The files now count only against the note.
