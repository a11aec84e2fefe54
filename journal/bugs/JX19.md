# JX19: compaction can remove every marker of a topic in Debezium's format

**Found by** a model acting as a tester, by reading 53a99d6f.

**How it showed.** It was not run then. `--after` could not continue such a topic, and the refusal gave advice that could not work.

**Cause.** Those markers are tombstones, and compaction leaves the first offset as it is.

**Fix.** Missing offsets now show that a topic has lost records, so its own subscription goes on by its bookmark. Another is still refused, with the true cause: nothing shows where the topic left off. A marker with a value would last, but Debezium's readers would take it for a row.

**Cost.** None. The manual names `delete.retention.ms`.

**Test.** `TestACompactedTopicThatHasLostItsMarkersSaysSo`.
