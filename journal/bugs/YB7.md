# YB7: a sink skipped to an earlier subscription's marker in a destination of v0.6.0

**Found by** a model acting as a tester, on the programs of 4f41b816. It came with the fix of [SK3](SK3.md).

**How it showed.** The subscription was made again with a wider range and the same `--after`. Its sink never sent 20 of 20 changes to the added keys.

**Cause.** A marker or folder that named no source counted as the subscription's own, unless contents were owed.

**Fix.** It counts as that of a subscription from before version 7. One with no ID is also refused if the marker is past its checkpoint, since only a restore does that to its own. `--after` overrules both, unless contents are owed.

**Cost.** A subscription that was made at version 7, and first run by a sink of v0.6.0, needs `--after` once.

**Later.** One that was made again before version 7 still got into a folder whose reader had deleted every marker. Now [every subscription needs `--after`](../subscriptions/sinks-guess-nothing.md) for a destination that names no source.

**Tests.** `TestATopicThatNamesNoSourceNeedsTheOperatorsWordOnce`, `TestAFolderThatNamesNoSourceNeedsTheOperatorsWord`, `TestUpgradedSinkSkipsToNoMarkerThatMayBeAnothers`.
