# MN10: `quarry lag` exited 0 when no feed server answered

**Found by** a model acting as a tester, on the programs of 528707f1.

**How it showed.** While the only server was dead but still listed, it printed no holder and succeeded.

**Cause.** The servers' errors were only printed.

**Fix.** It still prints its tables, and then fails unless some server answered.

**Cost.** None.

**Test.** `TestLagFailsIfNoFeedServerAnswers`.
