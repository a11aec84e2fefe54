# TX6: an empty disk answered for a lost one, and feeds missed the loss

**Found by** a model acting as a tester of the [fixes for TP1](TV6-TV11.md), as a lead. Shown on real processes by the model that fixed it.

**How it showed.** A store lost its disk, and started on an empty folder under its old ID. After a reset, another store's old folder served those keys, and no feed expired, even once the store was given up.
So it did if the reset came first, after a wrong report, and after a restore.

**Cause.** An answer to a roll call is taken for all that the store has ever held. The empty node said that it had nothing, which cleared the record of what had been displaced and ended every wait for it.

**Fix.** `storenode.Start` fails, before it registers, if the engine has no bounds and no regions and the store has ever called `RunStore`. The error says to remove the store and use a new ID, and the rules of
a give-up then apply. A start saves its bounds before it reports, so a node that is killed at once is not shut out.

**What failed (UE3).** A model acting as a tester showed that before cluster version 5 a failed start clears the sign that a store takes orders. So a capacity counts too, as does a region that it leads or that was displaced from it
(`TestAnEmptyDiskCannotAnswerForAStoreOfWhichOnlyItsRegionsAreKnown`).

**Cost.** A store that held nothing needs a new ID too, if its disk is wiped.

**Tests.** `TestAnEmptyDiskCannotAnswerForAStoreThatHasRun`, `TestAStorenodeThatStopsAtOnceCanStartAgain`. Tests that restarted a store on an empty engine now give it one that has been used, and
`TestTheFirstExampleNodeMakesNoRegionAfterAReset` starts its new folder under a new ID.

**Rejected on paper.** Refusing only if the map shows keys of that store: it lists none after a wrong report or a restore. Keeping the record when an answer does not account for it: the store that a wrong report
named gives the same answer, so every reset would expire feeds.

**What is left.** A store that a restore has lost can register empty, as in [PL19](old-folders.md).

## TX7 is open

The same gap shows if the store comes back on an old copy of its own folder, from before it had the keys. It then lacks a region that the map shows it to lead, exactly as after a wrong report
that named it, and the reset is the operator's word that the map was wrong. The case is in test/known/handover.
