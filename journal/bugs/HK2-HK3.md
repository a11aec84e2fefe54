# HK2 and HK3: two more ways for a missing log to pass

**Found by** a model acting as tester of the fix of [JW4](JW4.md). Each showed in 4 of 4 runs, in node and raftstore: a confirmed key got 404.

| | It took | Cause |
|---|---|---|
| HK2 | A kill after a folder's first batch, and later the loss of the next log | Each batch deleted the key of the one before, but the second deleted nothing. So a gap that began there left no trace |
| HK3 | Going back to v0.8.0, a kill there, and the loss of a log | The keys that were left over turned off the check for v0.8.0's folders |

**Fix.** Two mechanisms shared one job, and the faults lay between them. The keys are gone. Pebble's own numbers, which were checked only in old folders, are now checked in all.

**Cost.** Each start reads the logs once more. The decoding of Pebble's manifest is now needed for good, so a new version of Pebble must pass this package's tests. Batches are two keys shorter, and raftstore's no longer take turns.

The tester's case of HK3 passes. That of HK2 aims its kill by the keys that are gone, so it now skips.

**Tests.** Those of `examples/pebbledb`, which now cover every folder, and the subtest `files` of both stores with `node-9-skip-a-missing-log`.
Without the keys, that subtest's values filled only two logs, and the planted bug was missed. It now writes 200 values, not 150.
