# PN1: a drain that a rule made impossible was accepted

**Found by** a model acting as a tester.

**How it showed.** With `--peers 5` on five stores, or `--require` and no spare store of that kind, a drain was accepted and never ended. Status said "Healthy."

**Cause.** The check went by the mean number of peers, and read no rule. Status did not look at what held the planner up.

**Fix.** Each region that must move is checked against its own rule: the number of other stores that may hold it, and their room. A drain can still come to a halt later, as when disks fill. The planner then says so in its summary, and status reports it.

**Cost.** The check walks the map twice.

**Tests.** `TestADrainThatARuleMakesImpossibleIsRefused`, `TestStatusNamesADrainThatHasComeToAHalt`.
