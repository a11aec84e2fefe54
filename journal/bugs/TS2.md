# TS2: fast clocks still took timestamps back if the survivor had restarted

**Found by** a model acting as a tester of the fixes.

**How it showed.** As [TO2](TO2.md), but the survivor was killed and started again before its clock was put right. After `force-recover`, timestamps went back by 10 s.

**Cause.** A lead of zero was kept in memory and never saved, so after a restart the step of the own clock had no lead to correct.

**Fix.** A member's first lead is saved, whatever it is. The opposite step had the same fault: a replica that started with its clock behind, and was then corrected, took that step off the saved leads.
The rule of [TT1](TT1.md) covers that.

**Cost.** A survivor cannot tell a clock that was fast all along from one that only started fast. In the second case a forced recovery starts timestamps ahead by that error, which is safe.

**Tests.** `TestAClockThatAgreedBeforeARestartLeadsOnceTheOwnIsPutBack`, `TestALeadOutlastsAStartWithAClockThatWasBehind`.
