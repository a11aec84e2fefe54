# NC2: a drain was refused because a cordoned store kept its copy

**Found by** a model acting as a tester, on the programs of 73591311. It came with the fix of [VR10](VR10.md).

**Cause.** The check left cordoned stores out altogether, though they keep what they have.

**Fix.** They count for the regions that they hold.

**Cost.** None.

**Test.** `TestADrainCountsTheCopyThatACordonedStoreKeeps`.
