# KF9: status once called a move in flight a gap in the map

**Found by** a model, [on separate machines](../measuring/separate-machines.md). It was seen once, and nothing of it was kept.

**Not reproduced.** The simulator made 300 moves a second among 2,000 regions, and none of 141 calls of `quarry status` named a gap. Nor did any of 85 with as many splits and merges besides.
Nor did a replica count a gap in any of 5,896 looks, while the example stores were given 2,415 orders to move or split, on three busy cores. No packets were lost in that attempt.

**Likely cause, by reading.** A move keeps its region's keys, so it makes no gap. But if a piece's new leader reports before the split's announcement arrives, the rest of the parent is a real gap until it does, and status is right to say so. That run lost packets on purpose.

**Fix and test.** None.
