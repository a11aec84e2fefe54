# JS2: a topic that retention had emptied passed for a new one

**Found by** a model acting as a tester, on the programs of 53a99d6f.

**How it showed.** A subscription changed back to it and marked past a gap. In a topic that had grown, every key moved to another partition.

**Cause.** A topic counted as used only if a record was left.

**Fix.** A topic that has lost records counts as used. The bookmark keeps the number of partitions, and without one the sink asks for it. A subscription that has had no destination needs `--after` for such a topic.

**Cost.** A new name in an old topic needs `--after` once, and perhaps `--partitions`.

**Test.** `TestATopicThatRetentionHasEmptiedIsNotNew`, and the read and deleted cells of `TestThirdPartyATopicThroughEveryEvent`.
