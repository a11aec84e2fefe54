# UA1 to UA3: a folder did not know what it had come through

**Found by** a model acting as a tester of the [fixes for TX2 and TX5](TX2-TX5.md).

| ID | How it showed | Cause | Fix |
|---|---|---|---|
| UA1 | In a cluster that had once been restored, an old folder leapt only its term, so a second one hid its confirmed writes, as in TV10 | Every copy allowed for what a restore may have lost, for ever. TX2's fix then left no large store known to have had the keys | **Open**: the fix was [undone](UG1-UG4.md). It let a copy that had been served since the last restore leap its version |
| UA2 | A copy that waited for a rival whose registration was lost was served once it restarted, and no feed expired at the give-up | Rivals were kept only in memory | `Bounds.Rivals` saves them |
| UA3 | A healthy store's feeds expired when it restarted across a reset, long after a large store was given up | That store's joined record covered its regions, and no roll call had followed the give-up, so the folder could not say that it had served since | The leader calls every store that is up after a give-up, with a command that the log already had |

The list of stores now says when the last restore was, and `Bounds.Served` when the folder last served everything. Only a copy that has not been served since takes any store that is given up for its rival, which ends the rest of [TV8](TV6-TV11.md). It closes a silent gap too, which the fixing model found by reading and showed on real processes: an old folder that first started after a restore was outdated by the
backup's leader, and served after a reset with no expiry, though the keys had gone on to a store that was given up. Only a restarted folder had taken any such store for its rival.

A restarted folder also took each of its regions for the outdated one, so that healthy regions waited with it and their feeds expired. `Bounds.Doubted` now says which they are, up to 1,024.

**Cost.** After a restore, an outdated copy waits for a rival that is not listed, until that registers or is given up. A give-up writes one entry for each store.

**Tests.** `TestOnlyACopyThatWasLastServedBeforeARestoreAllowsForWhatThatLost`, `TestTheListSaysWhichRollCallsFollowedTheLastRestoreOrForcedRecovery`, `TestAnOldFolderWaitsThroughRestartsForARivalThatARestoreHasLost`,
`TestAnOutdatedCopyHoldsUpNoOtherRegionOfItsStore`, `TestAStorenodeSavesThatItWentOnServingAfterAGiveUp`.

**Rejected on paper.** Not joining records, or a general roll call within the give-up: either changes how an entry is applied. Counting a joined record whenever the folder is older than the give-up, which is TX2 again.
Taking only the saved rivals for owners after a restore: the keys may have gone on from them.

**What is left.** A store that is down from before a give-up until after a reset can still have feeds expire needlessly.
