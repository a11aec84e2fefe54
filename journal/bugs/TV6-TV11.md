# TV6 to TV11: faults in the fix for TP1, and in their own fixes

**Found by** a model acting as a tester of the fixes.

## TV7: after a restore, an old folder outdated the true leader for good

**How it showed.** An empty store had been given up. The true leader joined after the backup, and started 3 s after an old folder that knew it had been outdated. The old folder went 512 versions ahead,
and a confirmed write stayed hidden, even after a reset.

**Cause.** [TP1](TP1-TP3-TP4.md)'s fix lets a version leap once no store is awaited. A store that a restore has lost is not in the list, so nothing awaits it.

**Fix.** Once there has been a restore or forced recovery, the version leaps only if a store that was given up is known to have had the keys. Otherwise the feeds expire and the term leaps. A store that the map has lost
became a peer after the old folder's time, so its `conf_ver` is higher, and it outdates that folder as before.

**What failed (TV9, TV10, TV11).** The first fix let nothing leap in such a cluster. The tester showed that the region then went through its old states again: a move hung on the taker's old receipt, on which the only copy could then be deleted; a second old folder
outdated it; and its sizes stood still.

**Cost.** A region whose term alone has leapt can be outdated by another old folder with a later epoch. That is [TX3](TX2-TX5.md).

**Test.** `TestAnOldFolderIsServedAfterAGiveUpOnlyOnceItsFeedsExpire/a_restore`. It had required the leap, and now requires that a late true leader is served. A new row requires the leap where the keys' store is known.

**Considered.** Leaping only if the give-up came after the restore, or 30 s after it. A true leader can be later than either.

## TV6: TP1 still showed if the true owner had named its copy

**How it showed.** The owner answered a roll call with its copy, died, and was given up. An old folder was then served, and no feed expired.

**Cause.** The answer cleared the record of what had been displaced, and the removal dropped the answer.

**Fix.** A give-up adds the named copies to that record, which is always listed for such a store.

**Test.** `TestWhatWasDisplacedFromAStoreThatIsGivenUpStaysListed/it_named_its_copy`.

**A lead that was left** became [TX6](TX6.md).

## TV8: a healthy store's feeds all expired after a reset

**How it showed.** An empty store had been given up. A wrong report then hit one region of another, which restarted during the reset. All its regions' feeds expired.

**Cause.** A folder that says it was outdated took every given-up store for its rival.

**Fix.** It does so only once there has been a restore or forced recovery. Otherwise the map has the record of what each such store lost. In a cluster that was ever restored the needless expiry can still happen.

**Test.** `TestACopyLacksWritesOnlyIfANewerOneWasGivenUpSinceItWasServed`, with a new row.
