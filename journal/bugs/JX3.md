# JX3: the S3 sink went on in a bucket that had gone back

**Found by** a model acting as a tester, on the programs of 53a99d6f.

**How it showed.** MinIO was started on an older copy of its data. The sink warned that it was waiting, and then marked past the lost change.

**Cause.** After a failed write it compared only the run in `.writer`. MinIO also meets an `If-Match` on an object that is gone, so an emptied bucket could pass.

**Fix.** `.writer` has a step that rises after each file, and the timestamp that was synced. An earlier step ends the run, and the next is refused by the bookmark. Each sync ends by reading the ID. See [the decision](../subscriptions/sinks-prove-continuity.md).

**Cost.** One more short write for each file of changes, and a write and a read for each marker.

**Test.** The put back, emptied and swapped cells of `TestThirdPartyABucketThroughEveryEvent`.

**What failed.** A copy of a bucket that has a newer `.writer` than files cannot be told from one whose readers have deleted them.
