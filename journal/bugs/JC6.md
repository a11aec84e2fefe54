# JC6: a second replaced member stayed for five seconds

**Found by** a model acting as a tester, as a lead.

**How it showed.** After one replacement, the next dead voter counted for 5 s more. A fault in that time once stopped a cluster of three.

**Cause.** The pause between tries at a removal followed successes too.

**Fix.** It follows only a failure. That costs nothing.

**Test.** `TestASecondReplacementEndsAsSoonAsTheFirst`.
