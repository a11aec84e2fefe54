# CN13: a folder came to belong to nobody

**Found by** a model acting as a tester, on the programs of 528707f1.

**How it showed.** Two subscriptions' sinks began together on a new folder, and both were refused from then on.

**Cause.** Each left its mark, and then found the other's.

**Fix.** The mark is put in place by one rename, which only one can win.

**Cost.** A new hidden entry. The old one is still heeded.

**Test.** `TestOneOfTheSinksThatBeginTogetherGetsTheFolder`, `TestAFolderThatHasOnlyANameKeepsItsOwner`.
