# JW4: a folder that lacked a log passed for a whole one

**Found by** a model acting as tester, on the programs of 53a99d6f.

**How it showed.** All three example stores started without one of their logs, gave 404 for confirmed keys, and let feeds resolve past them.

**Cause.** A mark shows only that the newest save is there. Pebble replays whichever logs it finds, and makes a new database if its manifest's marker is gone. hashistore made a missing log anew.

**Fix.** Both kits' rules ask for the check, and `storetest` takes away each file in turn. Each example refuses such a folder before it registers. The kits cannot do that themselves: see [libraries](../placement/what-libraries-leave-out.md). [NK1](NK1.md), [NK2](NK2.md), [NK3](NK3.md) and [NK6](NK6.md) followed.

**Cost.** Each of Pebble's batches has two more small keys, and a start reads its logs twice. A single-copy store's incomplete folder cannot be used for what it still has.

**What is left.** node and raftstore name the kind of file, since nothing has recorded a missing log's number.

**Tests.** The subtest `files` of all three examples, with `hashistore-make-a-missing-log` and `node-9-skip-a-missing-log`; `TestACopyThatLacksAFileIsRefusedByItsName`.

## Folders of v0.8.0

Their batches have no such keys, so node and raftstore still served from one that lacked a log. But each save has always set one key to a count. So such a folder is opened a second time with its logs hidden, and the logs must have every count from there to the last.

Pebble's own sequence numbers were read up first, and rejected: after each start its manifest names a first log that never existed, and the last number there can be a later compaction's. Either would have refused sound folders.

**Cost.** One more reading of the logs, at the first start after the upgrade.

A tester then showed that a log with no save is no rarity: the batch that applies a value of 7 MiB gets one to itself. So Pebble's numbers are now checked too, where no flush can explain a gap. Forty folders of stores of v0.8.0 that had been killed under long writes all opened.

That left a log that was the first needed, had no save, and was complete before the flush of the one before it ended. The tester's case showed it in one run of two.

## One rule for such folders

Both checks had guessed at one number, that of the last write which needs no log. It is now read from the manifests: the highest in any table that was ever added, or the last of all as of the last start, which flushed everything. The logs must go on from there without a gap.
The count of saves and the second opening are gone, and the check knows nothing of the store.

| Option | Why not |
|---|---|
| Apply Raft's log again from the flushed index, as the tester proposed | It fails where that log has been cut, and node has none |
| Require the first log that the manifest names | After a start that is one which never existed. And it can be empty, with the next one missing |
| Take the number from the present tables, which Pebble does list | A compaction into the last level sets their numbers to 0, so sound folders would be refused |

**Cost.** 130 lines decode Pebble's manifest, for which it has no public reader. Only folders without the baton need them, and those no longer change.

The two examples had this code twice. It is now `examples/pebbledb`, which a copy of either takes along. The SDK would have had to depend on Pebble.

**Tests,** in that package. `TestAFolderThatLacksALogIsRefused`, `TestAFolderThatLacksItsFirstUnflushedLogIsRefused`, and `TestAfterAnyCrashAFolderIsRefusedJustIfItHasAGap`, which takes each log away after power cuts amid flushes and compactions.

The two keys a batch then went too, and that rule is now for every folder: see [HK2 and HK3](HK2-HK3.md).
