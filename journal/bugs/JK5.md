# JK5: a returning founder erased the committed log of every peer

**Found by** a model acting as tester, on the programs of 53a99d6f.

**How it showed.** A hashistore region moved back to the store that had founded it, and the leader died meanwhile. Every peer lost 1,400 to 1,800 committed writes, and the region never served again.

**Cause.** A new copy takes its peers from as much of the log as has arrived, and that begins with the founder as the only voter. The kit's rule kept it from voting, but not from campaigning, and a sole voter asks nobody.

**Fix.** Rule 4 now forbids both. The library's election timeout is endless until the copy has caught up. The other ways are in [libraries](../placement/what-libraries-leave-out.md). raftstore sends every newcomer a snapshot, and never had the bug.

**Cost.** None seen.

**Test.** `TestTheStoreConforms/founder`, with the planted bug `hashistore-campaign-while-behind`. The tester's case passed 4 tries of 4.
