# BR4: replicas could not go back, though one member had never been upgraded

**Found by** a model acting as a tester, on the programs of 528707f1.

**How it showed.** Two of three stopped replicas of v0.4.0 ran the new release for four seconds. Their logs then held entries of version 5, which v0.4.0 cannot read.

**Cause.** A leader wrote at least version 5, because it refuses any member that does not know it. A member that is down is never asked.

**Fix.** A leader takes no write until every member has shown that it knows a version to write in, or the log is at one already. Only a cluster that has never applied a command begins without that.

**Cost.** Such a cluster takes no write until every member is upgraded or removed. The refusal says so.

**Test.** `TestUpgradeOfAStoppedClusterCanBeUndoneUntilTheLastReplica`.
