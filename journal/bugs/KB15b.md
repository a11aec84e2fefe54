# KB15b: open health and reflection calls got past the read budget

**Found by** the model that [put them in the budget](KB15.md), by reading.

**How it showed.** With no share to be had, four calls on one connection were all answered after one second. Its effect on heartbeats was never measured.

**Cause.** Such a call is never refused, and each had a patience of its own.

**Fix.** A connection's calls wait one after another, so it gains at most one answer a second.

**Cost.** A probe that shares its connection with a flood waits behind it.

**Test.** `TestOpenCallsGetPastAnEmptyBudgetOnlyOneAtATime`.

**Left.** Thousands of connections still gain one each. Gateways and feed servers have no budget, so there only the memory of such calls is bounded. Neither has been shown to delay a heartbeat.
