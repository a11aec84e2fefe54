# UE2: the example node refused the new ID that it had asked for

**Found by** a model acting as a tester of the fix for [TX6](TX6.md), which brought it.

**How it showed.** A node on a wiped disk was refused, and told to start with a new ID. It then exited with "the data folder is that of store 2".

**Cause.** `examples/node` wrote its ID into the empty folder before `storenode.Start` refused it.

**Fix.** A folder with no bounds and no regions is nobody's.

**Test.** `TestAFolderIsAStoresOnceThatHasUsedIt`.
