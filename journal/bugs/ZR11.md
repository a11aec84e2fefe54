# ZR11: rolls lost the retention point once the last store without InheritsExpiry was removed

- **Found by:** A model acting as tester, on the real programs.
- **How it showed:** After a restore with `--keep-feeds`, a feed resolved past a change that this store had discarded before it passed its keys on.
- **Cause:** Rolls had the point only while such a store was listed.
- **Fix:** A removed one counts too. From version 8 the replicas also remember when a store last set the flag late, or was removed without it. A restore keeps no feed until the retention point has passed that, and rolls keep it for good, in section 149 of snapshots.
  No trace is left of a store that joined after the backup without the flag, if no store keeps a roll.
- **Cost:** In such a cluster, a restore expires the feeds from before the point for good.
- **Test:** `TestARollKeepsTheRetentionPointOnceAStoreThatInheritsNoneIsRemoved`, `TestFeedsAreKeptOnlyIfEveryStoreHasInheritedExpirySinceTheBackup`, `TestARollKeepsWhatStoresHadDiscardedBeforeTheyInheritedExpiry`.

## A store that left no trace

After the restore nothing can show such a store, so version 9 keeps it from joining. If every store inherits expiry and any has no folder, and so no roll, a store that does not is refused, and told to set the flag. A backup that says that all inherit then stays true.

| Option | Why not |
|---|---|
| Keep feeds only if some store brings a roll | Takes `--keep-feeds` from all stores without a kit, though most fleets never had such a store |
| Refuse such a store wherever all others inherit | Shuts stores that use only the map out of every cluster of kits, whose rolls do tell |

At first one store with a roll lifted the refusal. A model acting as a tester had such a store join after the backup too, and be gone by the restore.

A tester then read that stores without folders could replace all those with rolls before the restore, and it was so in the state machine. A removal cannot be refused, so the restore looks instead:
it keeps feeds only if some store has come that brings a roll, or that the backup has. The latter either keeps a roll, or has kept such a store out all along.
That costs `--keep-feeds` to a fleet without folders that was replaced whole since the backup. The test is `TestNoFeedIsKeptIfNoStoreCanAnswerForTheTimeSinceTheBackup`.

What is left is a cluster that opens by `--time-floor` and so hears no store, a backup that has no store at all, one from before the upgrade, and a store that came and went in another restore of that backup while it was closed. `--keep-feeds` is the operator's word on those, as docs/recovery.md says.
The test is `TestNoStoreThatInheritsNoExpiryJoinsWhereItWouldLeaveNoTrace`.
