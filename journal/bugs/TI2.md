# TI2: a wrong report and a give-up made a giver delete the only copy

**Found by** a model acting as a tester of the fixes.

**How it showed.** The taker died before the parcel came, and was given up. A wrong report of a few keys was repeated after a reset. The giver deleted the whole region.

**Cause.** With no receipt, a later state on any key counted as the handover if the map had forgotten the rest and some store had been given up.

**Fix.** That rule is gone: the copy is kept, and a reset brings it back. If the later state is true, because the taker passed on a part before it was lost, the giver's copy keeps the other parts from being made anew, until the giver is drained and removed with `--give-up-keys`. No test covers that way out.

**Test.** `TestAWrongReportAndAGiveUpAreNoReceipt`.

**What failed.** On paper: keeping the rule for reports with the region's own ID or from the taker. A wrong report of one key can have either.
