# The simulator hid its own late takeovers

**Found by** a model acting as a tester, in runs on a fleet.

**How it showed.** Feeds seemed to lag for seconds that the simulator had itself taken. `last_takeover_s` gave 1.6 for takeovers of up to 5 s.

**Cause.** A takeover was credited to the last event before it, of any kind, and nothing compared it with when it was due.

**Fix.** Each takeover belongs to the event that stopped its store. The report has `takeovers_late_s`, prints the last takeover, and has a note if any was over 250 ms late.

**Test.** `TestAnEventsLastTakeoverMayOutlastTheNextEventAndTheLoad`, in `internal/sim/report`.
