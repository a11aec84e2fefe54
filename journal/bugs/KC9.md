# KC9: under version 5's rules, replicas can differ on the next ID

**Found by** a model reading the project's records.

**How it shows.** Past 4,096 runs of IDs that stores made up, a refused report is noted on some replicas and not on others. Their counters then part, and a new leader can repeat IDs.

**Cause.** Version 5 reads a verdict that an earlier entry left in memory, which differs after a restart.

**Fix, for upgraded leaders.** Under version 5, one hands out no ID while the table holds any run at all, since the state does not say how full it has been. The refusal says to finish the upgrade, which ends the fault ([BR2](BR2.md)).

**Cost.** In a cluster whose stores have made IDs up, splits that need new ones wait while an upgraded replica leads old ones. `TestUpgradeLowersNoMembersCounter` now has two old leaders part their counters, since a new one no longer will. The tester's first case of BR2 and its control both take IDs from such a leader, and now end at this refusal.

**Test.** `TestUpgradedLeaderHandsOutNoIDThatAnOldOneCouldRepeat`.

## What no rule can tell apart

Two members of v0.5.0 lead in turn, beside an upgraded follower. In one history their counters agree. In the other, one of them restarted from a snapshot, and they have parted. The follower gets the same log in both, sees none of their answers, and is not needed for their majority.
`TestKC9_SometimesNoIDRepeatsDuringAnUpgrade`, in test/known/ids, shows that.

An upgraded leader also cannot tell a table that was never used from one that was full, once the counter has passed every run. Refusing there too would be safe, but would stop splits in every upgrade.

## Closed in v0.8.0

No replica of v0.5.0 can run beside a new one. [Refusing older programs](../operating/older-programs.md) has the rule and its tests, which replace any known case named above.
