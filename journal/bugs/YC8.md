# YC8: after a restore, raftstore's chores sleep nine times as long as the cluster was closed

**Found by** a model acting as tester.

**How it shows.** A restored cluster is closed for 15 s. A minute after it opens, the map's sizes are still old.

**Cause.** Since the fix for [RT3](RT3.md) the loop waits while the cluster is closed, and chores counted their wait for it as work.

**Fix, cost and test** are those of [OW7](OW7.md).
