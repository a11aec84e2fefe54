# UF1 to UF4: a late region from a store whose give-up was not on record

**Found by** a model acting as a tester of the fix for [UA5](UA5.md), on real processes.

| ID | How it showed | Cause |
|---|---|---|
| UF1 | As UA5, confirmed writes were lost, if the giver had been given up before the upgrade | Replicas of 94ca7c1 record a give-up as a plain removal |
| UF2 | The same, if a forced recovery lost the give-up while the new region was being made | The dead giver was listed again |
| UF3 | The same, from a live node of 94ca7c1, after a reset and another store's give-up | It answers no roll calls, so nothing named its copy |

**Fix.** `Take` trusts no giver that has been removed in any way. In a cluster that was ever restored, it trusts none that has yet to answer the roll call. A live one answers, and sends again. The tester proposed both rules.
And where the map does not show the giver leading the region, `Take` refuses it once a store has been told to make its keys anew. An order that is still held back is ended by the region's report, or by its roll call.

**Cost.** After any give-up, a move takes one more lookup.

**What failed.** UF3's first fix refused any giver that answers no roll calls, unless the map showed it leading. Another tester found two losses in that:

| ID | How it showed |
|---|---|
| UJ1 | UF3 again, if the giver was upgraded while the new regions were being made. It then answered roll calls, but the one that mattered was over |
| UJ2 | After a reset an honest move from such a giver was refused for good. A repeated give-up then made its keys anew, empty |

The second fix refused a region beside any pending order. A third tester found that this too let keys be made anew, empty, which the region would have saved (UL1).

**Tests.** `TestNoRegionIsTakenFromAStoreWhoseGiveUpMayBeUnrecorded`, `TestNoRegionIsTakenOnceAStoreHasBeenToldToMakeItsKeysAnew`, `TestARegionIsTakenFromAGiverThatAnswersNoRollCallsThoughTheMapLacksIt`.

**What is left.** By reading, UF3 can still happen if the order is delivered between that look and the region's report. A forced recovery that ends it while its store is at work has shown it, as [UM1](UM1.md). A second reset did not.
The cause of them all is that a store which answers no roll calls counts as having answered. Making no gap anew beside one would change how orders are applied, and was not built.

## UJ3 is open

UF2's fix brought it, and stays, since that was a loss. A giver of 94ca7c1 answers no roll call, and counts as having done so after 30 s. Until then its regions are refused, and nobody serves them. `go run ./test/known UJ3` shows it.

## UF4 is open

UA5's fix brought it, and stays, since that was a loss. A region with a third peer that has been removed is on its way, and a reset makes the map forget it. The taker then needs the giver to have named its copy.
A node of 94ca7c1 names none, and nor can any node to replicas of 94ca7c1. So nobody serves the keys, and a give-up lets the planner make them anew, as in UJ2. Upgrade the replicas and the giver, and reset again.

No fix was built. The replicas could ask a store again when it first says that it answers roll calls.
