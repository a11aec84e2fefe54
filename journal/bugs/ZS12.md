# ZS12: 20,000 regions did not recover from a pause of the replicas

**Found by** a model acting as tester, before any release had the bug.

**How it shows.** Three raftstores share three cores. A minute after a pause of 12 s, none of 20 writes is confirmed.

**Cause.** So many elections make a store hear its peers late, and since the fix for [ZS1](ZS1.md) it then resigned all its regions again.

**Fix.** Lateness counts only while the store's loop keeps up with its events. Behind a swamped link it does, and behind its own work it does not. The first case recovered in 9 s and 15 s on three cores, and in 6 s on four.

**Cost.** A leader that is always overloaded keeps its regions, as in v0.6.0.

**Test.** `TestALeaderThatIsLateByItsOwnWorkStays`, in examples/raftstore.
