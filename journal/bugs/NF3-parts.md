# NF3: `--parts 64` was refused on a map with long borders

**Found by** a model acting as a tester, on the programs of v0.8.0.

**How it showed.** With borders of 16 KiB the command was refused as too long.

**Cause.** Each part began at a region's border, whole, and a save has at most 1 MiB.

**Fix.** A part may begin at any key. So a cut keeps only 256 bytes beyond the point at which its border differs from the neighbouring ones. Raising the limit was rejected: every worker is sent all the cuts twice a second, and a group with 2 MiB of them could not keep its leases.

**Cost.** Regions that share those bytes with a border fall into the next part. Keys that differ only after 8 KiB still allow fewer parts, which the manual's limits now say.

**Test.** `TestALongBorderGivesAShortCutBetweenTheSameNeighbours`.
