# TP1, TP3, TP4: three gaps in the rules of who owns keys

**Found by** a model acting as a tester of the fixes.

## TP1: after a reset and a give-up, an old folder was served and no feed expired

**Cause.** A removal dropped the record of what had been displaced from the store, and a region in doubt was served with its old history once its rivals were removed.

**Fix.** A store that is given up keeps its record, and it grows if a reset or wrong report comes later. A region that may be older than such a store's is served as one that is taken back:
once no store is awaited, 512 versions ahead ([or terms, after some restores](TV6-TV11.md)), and with its feeds expired. The same holds after a restore, for a folder that knows it was outdated. Without a `Courier` the engine cannot be told,
so the library expires that store's whole history, and holds its transfers until the retention point has passed.

One record can stand for many regions, and covers other stores' keys among them. Kept for good, it would expire feeds at restarts months later. So each folder saves the last roll call that all its regions came through.

**It costs** needless expiries: of a true owner's keys if the store that made a wrong report is given up, and of a node that loads its regions between a reset and its answer, if a given-up store's record covers them.

**Tests.** `TestAnOldFolderIsServedAfterAGiveUpOnlyOnceItsFeedsExpire`, `TestWhatWasDisplacedFromAStoreThatIsGivenUpStaysListed`, `TestACopyLacksWritesOnlyIfANewerOneWasGivenUpSinceItWasServed`, `TestAStorenodeSavesARollCallOnceNoRegionWaits`.

**What failed.** On paper: never serving the older copy, which destroys the true one after a wrong report; raising the retention point, which expires every key's feeds; dropping the record once all stores have answered, which misses a
folder that is put back later. The first version took a refusal for a sign that a region had come through, so a wrong report over the lost region hid the loss.

## TP3: after a reset, an outdated copy shut out a piece that was moving

**Cause.** The copy used up the reset's mark, and only the store that the map had shown as leader was spared the piece's tombstone.

**Fix.** So is another of its peers: while either is awaited, and for as long as the giver names the piece as leaving.

**Test.** `TestAPieceThatWasMovingReturnsHoweverOftenAnOlderCopyWasReported`.

## TP4: `-first` made a second first region after the restore of a backup from before any store

**Cause.** The map counted as whole once the stores that the backup knew had answered.

**Fix.** The list of stores says whether there has been a restore or forced recovery, and `-first` then makes nothing. Nothing can tell a cluster that never had a region from one whose only owner is late, so an operator says it, with a give-up.

**Test.** `TestTheFirstExampleNodeMakesNoRegionAfterARestore`.
