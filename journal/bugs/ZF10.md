# ZF10: a replaced store's handover was followed past a reported heir of lower rank

**Found by** a model acting as a tester, with processes.

**How it showed.** A store split without reporting, and stopped ticking. Its heir, which the feed server could not reach, reported the older version. The old store then handed the keys to a third, which was followed past the heir's write.

**Cause.** A handover had to include the reported leader only if that outranked the keys' last store. A lower report was taken for a late one.

**Fix.** Late reports are now [told apart when they come](ZF4.md). So any other counts, whatever its rank.

**Cost.** After such a report, keys wait for the map.

**Test.** `TestAHandoverThatLeavesOutAReportedHeirOfLowerRankProvesNothing`.
