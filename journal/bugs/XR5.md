# XR5. Late wrong reports get in after a reset, though the owner has reported twice

**Found by** a model acting as tester, on real processes, after the fix of [LE5](LE5.md). Each time the wrong report evicts the owner, which stays out until another reset.

| | How it showed | Cause | State |
|---|---|---|---|
| a | The wrong report had the owner's ID, and the reset was repeated | Only an ID's last revocation was searched | Fixed: all are. Snapshots had them already |
| b | The reset took over 65,536 regions | The revocation is dropped, and the amnesty stays | Fixed, as c |
| c | The wrong store's next heartbeat was on its way | A higher counter is how an owner that was taken gets back in | Fixed: a report [shows that it was sent after the reset](../ownership/after-a-reset.md). Senders that give no position are left to LE5 |
| d | An earlier version of the region that was taken, which v0.6.0 kept out | The amnesty lifted its tombstone, and the revocation names one version | Fixed, unless its counter is higher than the one taken |

**The choice in d.** That earlier version may also be the owner, after a wrong report under its own ID and an old copy that came first (RS1). Refusing it always, as v0.6.0 did, would
bring that back. So the counter decides, as [elsewhere](../ownership/after-a-reset.md). If the wrong store began its counter anew with the version, its earlier report can still get in, unlike in v0.6.0.
An earlier wrong version under the ID that the owner now holds meets no tombstone, and gets in as before.

**Cost.** Such an owner stays out until its counter passes the wrong report's, or it repeats a report that was refused. No format changes, and a plain heartbeat reads none of this.

**Tests.** regiontree's `TestRevokedReportStaysOutAfterASecondResetTakesItsID` (a) and `TestRevokedRegionReturnsAtAnEarlierVersionOnlyWithAHigherCounter` (d). The model has both rules.
`TestNothingThatWasSentBeforeAResetIsSavedAfterIt` and `TestWhatAStoppedStoreLeftOnTheWayDoesNotUndoAReset` show c, whose first case sent its report after the reset and so cannot pass. No test takes as many regions as b, but that rule reads no revocation.
