# OT5. Status hid a move that had cost the majority

- **Found by** a model acting as tester, with real processes.
- **How it showed.** With one member down, another was started at a new address. Status advised `quarry recover`, and named neither `--peer-via` nor `member move`.
- **Cause.** It recognised a move only by the leader's word.
- **Fix.** With no leader, the word of any replica that cannot reach the member will do.
- **Cost.** None. Once `--peer-via` is in force status still says nothing of the move, since a member may rightly answer at two addresses.
- **Test.** `TestAMoveThatCostsTheMajorityIsNamed`.
