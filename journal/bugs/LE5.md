# LE5: at counter 0, an idle region's heartbeats counted for nothing

**Found by** a model acting as a tester, on the programs of 94ca7c1.

**How it showed.** `scan --silent` listed a region that reported five times a second, and a range that was reset never closed again.

**Cause.** A report equal to the last is a repeat, which has no effect. Without a counter, every heartbeat of an idle region is one.

**Fix.** From cluster version 5, a repeat at counter 0 is applied in place. A store with no counter cannot tell its retries from its heartbeats, so a retry counts too.

**Test.** `TestAnIdleRegionWithNoCounterIsHeard`.

## It came back in 528707f1

**Found by** a model that ran the old cases again. After ten reports of the owner, a late copy of the wrong report was saved, with or without counters.

**Cause.** Version 6 wrote a reset's tombstones one version lower, so that an owner which it took could return.

**Fix.** The reset [revokes](../ownership/after-a-reset.md) the reports that it takes.

**Cost.** Format 7 of the tree. One lookup in a table that is usually empty, for a report that changes a range, an epoch or a term.

**Test.** `TestALateCopyOfWhatAResetTookStaysOut`, `TestAfterAResetTheOwnerGetsInAndTheWrongReportStaysOut`. The owner in `TestAnOldCopyDoesNotKeepOutARegionThatAResetTook` sent this bug's very messages, and now sends a newer report.

A wrong report that another had replaced before the reset looked like an evicted owner. A report now [shows that it was sent after the reset](../ownership/after-a-reset.md):
`TestWhatAStoppedStoreLeftOnTheWayDoesNotUndoAReset`. The first case handed its "late" report to a running client after the reset, which is what an owner does, so it cannot pass.

**Left.** The same, from a sender that gives no position. The known case shows it.

## Closed in v0.8.0

A report without `seen` is invalid. [Refusing older programs](../operating/older-programs.md) has the rule and its tests, which replace any known case named above.
