# YB8: after a restore a Kafka sink skipped to partition 0's marker in every partition

**Found by** a model acting as a tester, on the programs of 34bcc9de. It came with the fix of [SK3](SK3.md).

**How it showed.** The topic was a mirror, with one partition behind. Given the lowest marker, as the manual says, the sink never sent 23 of 40 changes.

**Cause.** It took all partitions' last markers to be equal, as they are where it wrote them.

**Fix.** It reads each partition's last marker, and skips a change only by that of the key's own.

**Cost.** A short read of every partition at the start.

**Test.** `TestAPartitionThatIsBehindIsNotCoveredByAnothersMarker`.
