# ZS6: a follower behind a swamped link filled its leader's memory

**Found by** a model acting as tester, before any release had the bug.

**How it shows.** 400 MiB written to 64 regions took the leader to 997 MiB.

**Cause.** A link's queue was bounded only by its count of messages. Since the fix for [OW1](OW1.md), nothing ended a swamped link.

**Fix.** A queue with 32 MiB takes no more entries, and Raft is prompted to send them again only once in each round trip. See [the decision](../placement/raftstore-alive-and-timely.md).

**Cost.** Entries that follow a dropped one travel for nothing, up to a region's window of 16 MiB.

**Test.** `TestALinksQueueIsBoundedByBytes` and `TestEntriesAreSentAgainOnlyAfterARoundTrip`, in examples/raftstore.
