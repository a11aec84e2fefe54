# AN1: the tree kept keys that had left the map

**Found by** a model acting as a tester, on the programs of 528707f1.

**How it showed.** One store moved each region's end through two long keys that were nearly alike. 72,000 regions with keys of 7 bytes took 2,281 MiB, and the replica 2,523.

**Cause.** A leaf's split copies a prefix of its first key into a branch. The key's price covers that, but the copy outlived the key.

**Fix.** When a leaf loses its first key, or the leaves before it, a separator of over 64 bytes is cut anew from the keys that are there. So a long one is always a prefix of a key that somebody pays for.
The same input now takes 39 MiB, and the replica 260. With 330,000 regions, ten times as many as used to reach 1 GiB, it takes 108 MiB, and the replica 356.

**Cost.** A merge that takes a leaf's first key reads its parent. No format or rule changes.

**Test.** `TestBranchesKeepNothingOfLongKeysThatHaveLeft`.
