# UB2: with a full disk, a store's readers starved its live stream

**Found by** a model acting as a tester of the fix for [TU6](TU6.md), which caused it. It was never released.

**How it showed.** A feed server's disk took nothing, and six subscribers read a store's values of 5 MB at 2 MB a second each. A live value of that length did not come in 15 s, and `quarry lag` said `store unreachable`.

**Cause.** A store's stream and its scans had one share of the memory for slow frames. The stream broke when it found that taken, and had to win a race against the readers' retries.

**Fix.** Streams and scans each have a share.

**Cost.** Two slow stores can now have the three frames that fill that memory, where it took three. Scans that attach keys still race with readers for their share.

**Test.** `TestAStoresSlowAnswersKeepItsStreamFromNoLongBatchWithoutADisk` in internal/feed/capture.
