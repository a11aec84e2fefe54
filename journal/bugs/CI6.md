# CI6: a disk that hung at the very start was never named

**Found by** CI, twice, in `TestAReplicaNamesADiskThatHangsWithinAnEvent`. It then failed once in 150 runs on four crowded cores, whose stacks showed the cause.

**How it showed.** The status of a replica that was being founded waited for good.

**Cause.** The goroutine that [watches for a hung event](CI2.md) was started under the lock that it watches. A founding that came first held that lock.

**Fix.** It starts without the lock, which costs nothing.

**Test.** `TestAReplicaNamesAnEventThatHangsFromBeforeItRuns`.
