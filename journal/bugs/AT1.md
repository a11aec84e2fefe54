# AT1: attaching waits for scans of the map that starved replicas ration

**Found by** a model acting as a tester, with the outside checker's `-shards -idle 20000`, when two or three runs shared four busy cores.

**How it showed.** 30 s after a storm, two new feed servers still had no store for 20,000 adjacent regions of one store. Nothing was lost.

**Cause.** The replicas took 1 to 2 s for each page of a scan (KF61). The store also owns keys that the map lacks, so its sum differs, and it is attached by name. Its one long range is then held against the map in 20 pages, as in v0.7.0.

**What was fixed.** The [listing](../capture/attach-by-sum.md) that comes first had waited for such pages too, and held up every other store. It is now given up once it is slower than attaching by name.

**The 20 pages.** A stretch is now held against the map by lookups alone, which are not rationed. Each asks about the middle of some keys that are left, and so finds a new region and leaves two stretches.
Up to 2,048 go in a round. Larger pages were turned down on paper: they are rationed by their cost. The replicas spend about five times as much on a region as in a listing.

**Test.** `TestReplicasThatRationScansHoldUpNoStoreWithManyAdjacentRegions` answers no scan at all, and takes 100 ms over a lookup. It was not run again with the outside checker on starved cores.
