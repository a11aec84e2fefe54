# KC10: after a reset, a lookup can give an older epoch

**Found by** a model that was reading the code.

**How it shows.** Version 3 is acknowledged, its keys are reset, and a late report of version 2 is saved.

**Cause.** To let lower versions in is what a reset is for.

**Narrowed.** What a stopped store left on the way now [stays out](../ownership/after-a-reset.md), if it gives a position.

**No fix is possible** for a sender that still runs, such as a deposed leader. The [same messages](../ownership/after-a-reset.md#what-no-rule-can-do) come if version 3 was wrong and version 2 is the owner. This says nothing of restores, after which such a region is marked as unconfirmed.

**Test.** The known case.
