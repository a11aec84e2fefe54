# KF17: a slow gRPC reader of much history got no resolved timestamp for 70 s

**Found by** a model acting as a tester. [Its record](merged-feeds.md) has the run.

**Cause.** History is resolved at the end of each window. The first is as long as can be, and was halved after every 3 MiB that a slow reader took, or 48 MiB at the time of that run.
Each shard does that for itself, and the feed has no resolved timestamp until all have one.

On a simulated clock, a reader of 143 messages a second, 512 MiB behind on one shard, waited 10.4 s. The eight shards of four servers would make that 83 s. The run on processes was not repeated.

**Fix.** A slow reader's first window is cut to the shortest at once, and the next ones double. The same reader waited 1.8 s, and finished in 231 s instead of 238.

**Cost.** The stores read more windows for it: it was resolved 261 times instead of 128. A reader still takes 4 MiB of each shard before it is known to be slow.

**Test.** `TestASlowReaderHasItsFirstResolvedTimestampAfterOneShortWindow`.
