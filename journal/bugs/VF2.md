# VF2: `--after` let a sink leave a gap in its destination

**Found by** a model acting as a tester, on the programs of cdbbc799. It is [ZF9](ZF9.md) by two other roads.

**How it showed.** After a restore, a folder had a marker in only one of two parts. For a group that was newer than the backup, or made on v0.6.0, the advised `--after` was accepted, and the other part's contents never came.

**Cause.** The refusal depended on what the subscription owed. More widely, `--after` was taken on trust, and the advice to give "the later of its checkpoint and the lowest marker" could itself leave a gap.

**Fix.** The destination is the evidence. No `--after` is accepted while only some parts have a marker. Another subscription may continue a folder or topic only from its lowest last marker, or earlier.

**Cost.** Those two groups need a new folder. A folder of v0.6.0 whose reader has deleted every marker has no evidence, so there the operator's word still counts.

**Tests.** `TestNoSubscriptionSkipsAheadInAHalfMarkedFolder`, `TestASuccessorLeavesNoGapAfterAFoldersLowestMarker`, and one more refusal in `TestATopicsLastMarkerIsFoundBehindOthersRecords`.
