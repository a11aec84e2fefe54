# JC7: a restarted follower that could not reach the leader ended a term every 2 s

**Found by** a model acting as a tester, as a lead.

**How it showed.** Among five voters, with only that link down, the term rose until another replica happened to win. Each new term dropped a long split that was under way.

**Cause.** A replica that has fenced the others and hears no leader for 2 s fences them again, in case no candidate can reach the log that it demands. It did not ask whether they had elected one.

**Fix.** Answers say whether their sender has a leader. If one has, from the fence on, the new attempt ends before it fences anyone. The replica's first fence still holds, so nothing is promised that was not before.

**Cost.** None. Replicas of v0.8.0 do not say, and are fenced as before.

**Test.** `TestARestartedFollowerThatCannotReachTheLeaderEndsOneTermOnly` saw ten new terms in 10 s without the fix.
