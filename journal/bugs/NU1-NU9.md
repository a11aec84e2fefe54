# NU1 to NU15: what the fixes of subscriptions had left

**Found by** a model acting as a tester, which read those fixes and wrote a case for each with real processes.

| ID | What happened | Cause | Outcome |
|---|---|---|---|
| NU1 | A bare timestamp was taken again once a late store had returned, and missed changes | [RT2](RT2.md)'s rule was worked out from the stores as they stood, and such a store comes too late to raise the floors | It is decided once, while the cluster is closed, and kept through later restores |
| NU4 | Bare timestamps were refused after a whole restore, if any store was given up before or after it | The same | The same |
| NU3 | A named consumer over gRPC was refused its own checkpoint, reported that as expiry, and lost its history | The steps for named subscribers left the cluster's ID out, and the refusal looked like expiry | They have it, and a feed server's refusal is `INVALID_ARGUMENT`. One that gives no ID [is no longer refused](NU3.md) |
| NU5 | A worker over gRPC saved the lost cluster's timestamp | Only a lone subscriber's token counted as that cluster's | Such a restore fences every worker |
| NU6 | By reading, a subscriber that waited for the opening could move the checkpoint to such a timestamp. Its case held | It went by a list of feed servers from the closed cluster | That list says that it does not know, and a named subscriber always asks the replicas |
| NU9 | `sqlitecopy` missed an added prefix in a file of v0.8.0 | The file has no record of its prefixes | Such a file is refused if the subscription's checkpoint is past it, as that of one made again from now is |
| NU12 | A Go subscriber saved an answer as it came, so a sink was not refused, and marked past a change | The answer had the sink's destination | The SDK does not send back one that it was only told. Over gRPC, or with v0.8.0's SDK, it is still taken as given |
| NU11 | A rebuilt worker emptied its copy for contents that did not come, in a group created in the past | [JF5](JF5.md)'s fix changed what a part at the first checkpoint means | Go workers no longer confirm the contents by themselves. Their checkpoint [now rises instead](NU7.md) |
| NU13 | After a second restore, with `--keep-feeds`, the first lost cluster's timestamp was taken | The refusal began at the last restore | It begins at the first that lost a store |
| NU14 | A first sink lacked contents that had been consumed under the token of the creation | That passed for a subscriber from before the upgrade | Only an older subscription can have one |

[NU2](NU2.md), [NU7](NU7.md) and [NU15](NU15.md) have their own pages, and NU10 is in [KF1](KF1-KC11.md). NU8, a request that a frozen server handles late, held too. [JR1](JR1.md) says what is left of that.

**Cost.** A named subscriber that gives a bare `After` makes two more calls at its start.

**Tests.** `TestATimestampThatALostClusterMayHaveGivenNeedsItsCluster`, `TestAStoreThatIsGivenUpAfterAWholeRestoreRefusesNoTimestamp`, `TestASubscriberThatSavesAnAnswerAsItCameDoesNotPassForTheSink`, `TestAPartThatIsAtItsFirstCheckpointBeginsWithItsContents` and `TestACopyGoesOnOnlyWithTheSamePrefixes`. `TestALaterRestoreLeavesTimestampsAsAmbiguousAsTheyWere` and `TestConsumingUnderTheFirstTokenBindsASubscription` have NU13 and NU14.
