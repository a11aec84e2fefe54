# NM1: a reset of one piece of a split leaves another with an old size

**Found by** a model acting as a tester, on the programs of 65f84684. A replica of v0.6.0 does not show it.

**How it shows.** A store with no counter repeats a split, or its client retries one whose answer was lost. One piece's keys have been reset since. A later report of another piece is acknowledged as saved, and the map then goes back to the split's size until the next report.

**Cause.** Under [the rule for resets](../after-a-reset.md) a split is asked for again whole, while the later report is judged by its own keys. Both gave the same position, so the client holds nothing back, as it does for [WR1](WR1.md).

**Not fixed.**

**Test.** The known case, in `test/known/core`.
