# UF1 to UF4: a late region from a store whose give-up was not on record

**Found by** a model acting as a tester of the fix for [UA5](UA5.md), on real processes.

| ID | How it showed | Cause |
|---|---|---|
| UF1 | As UA5, confirmed writes were lost, if the giver had been given up before the upgrade | Replicas of 94ca7c1 record a give-up as a plain removal |
| UF2 | The same, if a forced recovery lost the give-up while the new region was being made | The dead giver was listed again |
| UF3 | The same, from a live node of 94ca7c1, after a reset and another store's give-up | It answers no roll calls, so nothing named its copy |

**Fix.** `Take` trusts no giver that has been removed in any way. In a cluster that was ever restored, it trusts none that has yet to answer the roll call. A live one answers, and sends again. Once any store has been given up, one that answers none must lead the region in the map.
The tester proposed these rules.

**Tests.** `TestNoRegionIsTakenFromAStoreWhoseGiveUpMayBeUnrecorded`, `TestAfterAGiveUpOnlyTheMapSpeaksForAGiverThatAnswersNoRollCalls`.

## UF4 is open

UA5's fix brought it, and stays, since that was a loss. A region is on its way, and a reset makes the map forget it. It has a third peer that has been removed, or since UF3's fix, any store has been given up. The taker then needs the giver to have named its copy.
A node of 94ca7c1 names none, and nor can any node to replicas of 94ca7c1. So nobody serves the keys. Nothing is lost. Upgrade the replicas and the giver, and reset again.

No fix was built. The replicas could ask a store again when it first says that it answers roll calls.
