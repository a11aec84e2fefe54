# Tests that changed along with fixes

A model that had written none of these changes checked each.

| Test | Was it as strict? | Now |
|---|---|---|
| `TestAnOldCopyDoesNotKeepOutARegionThatAResetTook` | No: its owner raised its term | It sends only its next heartbeat. An exact repeat stays out [by design](../ownership/after-a-reset.md) |
| The tree's tests of resets | Yes for version 6. Version 7 waives earlier tombstones [on purpose](../bugs/RS1.md) | Unchanged |
| The offers of an old copy that has split | On safety. Progress beside it was [given up](../bugs/KC21.md) | The server's test also requires that the offer was heard, and is named as the cause |
| [KF7](../bugs/KF7.md)'s | No: one seed, and no world | The old test is back, and both have 20 seeds. Both fail without the fix |
| `TestAnEmptyReplicaThatWasTakenForARemovedMemberCanBeAdded` | Yes, but it deletes the member file | A second test keeps it |
| [AN1](../bugs/AN1.md)'s | Stricter: all three cases fail without the fix | Unchanged |
| `TestAFolderKnowsItsLastMarkerFromEitherTrace` | Yes: it fails if either trace is ignored | It also requires that it removes all of a trace |

## What second readers found

| Tests | Verdict |
|---|---|
| `TestFeeds`, `TestGatewayFeeds` | Letting wandering subscribers stay was weaker, and is [undone](../bugs/KF42.md). `TestFeeds` still failed once with `-race` on two cores, beside four spinning processes and another test |
| `TestALateCopyOfWhatAResetTookStaysOut`, `TestALateCopyEvictsNoOwnerBetweenItsEnds`, `TestRevokedReportStaysOutAfterASecondResetTakesItsID` | Giving their late copy a position was weaker, and hid [WR3](../bugs/WR3.md). They are put back |
| `TestMessagesLeaveInOrderWhoeverFlushes`, and the flood on many connections | Stricter. They fail if the machine stops for 11 s, and pass if it stops for 4 |
