# RT3: an old folder lost writes in a restore

- **Found by:** A model that read the code, and another that then showed it on the real programs.
- **How it showed:** A store came back on a copy that was newer than the backup. A confirmed write was gone, even if that store was one Raft peer of three.
- **Cause:** Only the backup's marks were checked.
- **Fix:** Other stores keep marks in their [rolls](../ownership/rolls.md), and a new process of `storenode` confirms no write until one has its own. In `raftstore`, a region's first election after a restore needs a pre-vote from every peer that has come back, so it loses nothing that any of them has.
  Unanimity of all peers was turned down: one that the operator has done without would stop the region.
- **What is left:** a copy that no returning store's roll shows to be old. In one history a lone store is copied and does nothing more. In the other it then confirms a write. The backup, the copy and every other folder are the same, and the first must open.
  With other stores up, that leaves a copy of a running store from since their last rolls. Closing that too needs a sync on a second store for every write, which is replication.
  A tester broke the first form of this argument with a copy that a roll did show to be old, and that a restore had given a new mark: [XR4](XR4.md), which is fixed.
  A subscriber may have seen the write, but there need be none, and it shows only a resolved timestamp, which a store that merely ticked would have given it too.
- **Cost:** A restarted `storenode` holds writes back for up to three of its reports, which is under a second in a small cluster and never over 3 s. A named Raft peer that dies before a region's first election stops it, until it is back or given up.
- **Test:** `TestARestoreLearnsFromStoresWithClaims`: "a copy from before the last start stays out". `TestARestoreLearnsFromReplicatedStores`: "one old peer of three loses no write". What is left is in `test/known/restores`.
