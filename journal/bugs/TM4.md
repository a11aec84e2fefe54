# TM4: a dead member did not hold the cluster version back

**Found by** a model acting as a tester.

**How it showed.** A member was upgraded and died. When the last one was upgraded the version rose, and the dead one could not go back to the release that had worked.

**Cause.** The leader used what a member knew when it last connected, however long ago.

**Fix.** Once its connection is lost, a member counts only for what every member knew then. One that dies silently still counts for the 2 s that this takes to notice.

**Test.** `TestAMemberThatDiedDuringAnUpgradeHoldsTheVersionBack`.

**Not taken.** Forgetting it altogether. A new cluster whose first leader died before its first entry would stay at version 1 until that replica returned.
