# JL2: a feed server kept the borders of merged regions

**Found by** a model acting as a tester, with real servers.

**How it showed.** Regions moved to a store and were merged there. With 512 MiB and keys of 1,000 bytes, feeds stood still for good after 116,500 merges, on a map of 1,500 regions.

**Cause.** A piece kept the rank at which it was attached, and only equal pieces join. A report by the keys' own store changed nothing.

**Fix.** Such a report, heard or listed, raises the rank of each piece that it covers whole. It cuts none, so at most one old border is left for each live one.

**Result.** 126 to 136 MiB throughout 160,000 merges.

**Test.** `TestTheBordersOfMergedRegionsAreForgotten`, in `internal/feed/frontier`.

**Cost.** One more search for a report that raises a rank.

## The store's side

A store keeps the same borders, and is not told of merges. One with over 16,384 now joins the neighbours that it adopted over ten minutes ago, at the lowest of their ranks and with no proof.
The highest rank would have been a claim that can hold up an heir, and a call for merges would have left out every store that exists.

**Cost.** A feed server that is ten minutes behind such a store needs the map for those keys. **Test.** `TestAStoreForgetsTheBordersOfRangesThatItAdoptedLongAgo`, in `sdk/storefeed`.
