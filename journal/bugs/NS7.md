# NS7: compaction made a continued topic look like another's

**Found by** a model acting as a tester, on the first fixes to the sinks.

**How it showed.** A subscription had continued a topic in Debezium's format. Once compaction had removed the markers, its sink was refused. v0.8.0 did the same.

**Cause.** A quiet partition's last record was then the earlier subscription's.

**Fix.** Such a record counts for nothing against a subscription that is already bound to the topic.

**Cost.** None.

**Test.** `TestACompactedTopicThatHasLostItsMarkersSaysSo`.
