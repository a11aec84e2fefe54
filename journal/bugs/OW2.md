# OW2: a former peer's copy hid lost keys

- **Found by:** A model acting as tester, on the real programs.
- **How it showed:** All of a region's peers were given up, and surveys listed nothing as lost. Nobody served the keys.
- **Cause:** Any copy counted as an owner, and a store deletes one only on the word of a leader, which was gone.
- **Fix:** A copy is superseded if it has no leader, too few of its peers have one to elect any, and the map has all its keys at later epochs without its store. The plan then lists the keys as lost, and with consent the store deletes the copy. The map's word alone was turned down, since a wrong report would then delete live data.
- **Cost:** If a reset or a restore has made the map forget the later epoch, nothing tells a former peer from the last of a minority, and its store must be given up too.
- **Test:** `TestAFormerPeersCopyHidesNoLoss`.
- **A second road:** A copy that had applied its own removal hid the loss after a reset, if the new owner died just after a move. Deleting it before answering was tried and undone (ZS8): a plain survey then took the last copy without consent. Now a copy whose own peers leave its store out needs no word from the map, unless the map has that store as a peer at a later epoch: it may have come back since it answered. `TestACopyThatHasNoVoteNeedsNoWordFromTheMap` shows it.
