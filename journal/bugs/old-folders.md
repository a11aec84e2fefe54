# An old folder outbid the true leader, and an undone removal served on

**Found by** a model acting as a tester of the rules of ownership, as a lead. Shown on real processes by the model that fixed it.

**How it showed.** A node was started from a copy of its folder that was older than a transfer. After a few restarts the map took it for the leader, and it served overwritten values for good.

**Cause.** Each start raised the terms on disk, whatever the map said.

**Fix.** A start changes no region. Counters begin at the timestamp that fenced the last process, which makes a heartbeat about 8 bytes longer. Two relatives were found by reading:

- A region that is taken back now always starts 512 versions ahead. A restore can bring back a taker that never served, and one split took it past the giver.
- After a forced recovery a node served on its earlier verdicts, though it might have been removed while it was frozen. It now asks again before its next read, write or tick.

**Tests.** `TestAnOldFolderIsNotServedWhileItsTrueLeaderIsAway/restarts`, `TestAStorenodeTakesBackARegionThatTheMapDoesNotShow`, `TestAStorenodeServesNothingOnAVerdictFromBeforeAForcedRecovery`.

**What cannot be fixed.** Take a backup while store 1 leads some keys, and two histories after it. In one, nothing happens. In the other, store 5 joins and gets the keys, and store 1 is given up or
its folder is put back. Restore the backup, and start store 1 alone. Its disk and the replicas' are the same in both histories, and neither has heard of store 5. So whatever serves
the keys in the first serves them in the second, until store 5 reports. Waiting for every known store would not help, and would let one dead store stop a restored cluster.
A forced recovery is a restore from the survivor's state. An old folder that is served in this way can also split its copy, and so outdate a true leader that has only had the region moved to it.

A folder that is put back on a store which still leads its regions has lost the only copy of the later writes. No other store claims the keys, so it is served as it is.
