# KB4: many regions take a feed server past `--memory`

**Partly fixed.** The frontier still has no bound.

**Found by** a model reading the records of [a run](../parallel-frontier.md#the-cases) with 20 million regions on eight servers. Two reached 1.9 GiB, against 1.5, with 7.8 million reported.

**Cause.** There are two. A server keeps a boundary for every region that the stores own in its two shards, with no limit. And shards were placed by the map's regions, which
arrive in key order, so the last shard had all those yet to be reported.

**Fix of the second.** Each renewal gives the number of stretches in the holder's frontier, and their quantiles. While all servers together have over 20,000 more than the map has regions, the leader goes by those.
Two real servers with 60,000 regions and an empty map then took half each. The run with 20 million was not repeated. Shards move only after some seconds, so this shortens a peak and may not lower it.

**Cost.** 64 more keys in each renewal, which stay out of the log, and a visit to each zone.

**Tests.** `TestShardsFollowRegionsThatTheMapHasYetToBeToldOf` and `TestStretchesAreCountedAndCutEvenly`. What is open is `TestKB4_` in test/known/capture.

**Why the first is open.** No cure was built. A server could stop attaching keys at a limit, but their feeds would then stand still and, after retention's cap, expire: worse than the memory, where the machine has it.
Forgetting the boundaries of keys that are settled would bound it, but a commit, a hold and a leave each ask the frontier whose key it is. That is a new design, in the code that P7 rests on.
