# OW7: chores sleep nine times as long as an outage

**Found by** a model acting as tester.

**How it shows.** The replica is paused for 8 s. Sizes in the map are still old 25 s after later writes.

**Cause.** raftstore's `every` sleeps nine times a chore's wall time, waiting included.

**Fix.** A chore rests only for its reads of regions, and for at most a second each. Waiting for the loop or the replicas earns no rest.

The sweep of old copies had the opposite mistake: it had 2 s in all, and began at the first copy each time. It now has no limit, and asks each leader by itself.

**Cost.** A chore can take over a tenth of a core if a region needs over 0.1 s to read.

**Test.** `TestAChoreGoesOnSoonAfterAnOutage`, in examples/raftstore.
