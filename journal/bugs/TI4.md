# TI4: a restart after a reset made an outdated copy good

**Found by** a model acting as a tester of the fixes.

**How it showed.** A node with an outdated copy restarted after a reset, while the true leader was down. It served an old value, and the true leader could then be removed without `--give-up-keys`.
So it went with an old folder that first started after the reset, and with one that had heard only of a wrong report.

**Cause.** Only the process remembered that a region was outdated ([TF6](TF6.md)). The reset destroyed the one other record, the map's.

**Fix.** The replicas keep the [displaced regions](../placement/placement.md#displaced-regions) of each store until it has answered. A node serves what it has loaded only if no such region is newer, on a verdict
between two lists of the stores with no reset between them. One bit in its bounds carries "outdated" through a restore. A start costs two round trips more. After a reset it can wait for a
store that is down, if that had over 256 regions there, or a wide report or a gap with a floor hid whose they were.

A region that waits is now named in a roll call only while its rival is awaited. Two stores with over 1,024 such regions would each have named one range that covered the other's, and waited for good. That was found by reading.

**Tests.** `TestAnOldFolderIsNotServedWhileItsTrueLeaderIsAway`, `TestTheNewestFolderWaitsForNoStoreAfterAReset`, `TestWhatAResetDisplacedIsListedUntilItsStoreAnswers`.

**What failed.** On paper: rivals on the node's disk alone, which help only a node that has met them.
