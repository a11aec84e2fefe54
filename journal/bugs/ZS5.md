# ZS5: a follower behind a swamped link was not reported as lagging

**Found by** a model acting as tester, before any release had the bug.

**How it shows.** A follower is half a minute behind. A cordon of another peer succeeds, and once that is stopped the next write takes 24 s.

**Cause.** Since the fix for [OW1](OW1.md) any byte keeps a link up, and a follower on such a link lagged only if it lacked 1,152 entries, whatever their size or age.

**Fix.** A follower also lags while beats take over a second there and back, for a second, or while it lacks an entry that was applied 2 s ago. See [the decision](../placement/raftstore-alive-and-timely.md).

**Cost.** One more field in each message, which v0.6.0 ignores. A peer that is always that late gets no vote or leadership by an order, and the planner replaces it.

**Test.** `TestAFollowerBehindABacklogIsLagging` and `TestAFollowerThatLacksAnOldEntryIsLagging`, in examples/raftstore.
