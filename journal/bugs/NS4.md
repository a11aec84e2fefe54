# NS4: a part's path in S3 could be emptied under a running sink

**Found by** a model acting as a tester, on the first fixes to the sinks.

**How it showed.** Everything below `part-01/` was removed. The sink wrote its note anew, and marked past the lost change.

**Cause.** MinIO meets an `If-Match` on an object that is gone, and only the root's ID was read to notice that.

**Fix.** `.writer` is read before each write of it.

**Cost.** One more short read for each write of it: five for a marker with changes.

**Test.** `TestThirdPartyAPartOfABucketThatIsEmptiedStopsTheSink`.

**What failed.** On such a server, a removal just between the read and the write still passes.
