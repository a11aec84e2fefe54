# ZF4: a leader's report was ignored beside an unreported handover

**Found by** a model acting as a tester, with processes.

**How it showed.** A store handed its keys on at term 4, and the taker never reported. The true heir, which the feed server could not reach, reported term 3. Its write was passed 3 s later.

**Cause.** Until the map named a taker, every report of a lower rank was taken for a giver's late one.

**Fix.** The frontier keeps the givers of such keys. It ignores only their reports, and if it knows a giver's term, only at that term. Ignoring none would stop a region that moves faster than its reports arrive.

**Since replaced** by [another rule](../ownership/givers-tick.md), because a giver that took the keys back looked like a late one.

**Cost.** About 150 bytes for a region, from its move until its report.

**Test.** `TestOnlyAGiversReportIsIgnoredAfterAnUnreportedHandover`.
