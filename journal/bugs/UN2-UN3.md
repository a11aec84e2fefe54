# UN2 and UN3: a slow watcher fell ever further behind, and outlived its context

**Found by** a model acting as a tester, on the programs of 94ca7c1.

**How it showed.** With an `apply` of 100 ms, a watcher replayed old states for 22 s after the last change. With one of 500 ms, `WatchMap` returned 15 s after it was cancelled.

**Cause.** The replica coalesces only what gRPC cannot write, and gRPC's window holds thousands of responses. `WatchMap` applied each in turn, and never looked at its context.

**Fix.** A goroutine receives at once, and merges what waits for `apply` by ID. Each `apply` is preceded by a look at the context and the client's life.
A watch also leaves a follower that becomes leader, where it stayed until it stalled.

**Cost.** A goroutine for each watch, and about 4 MiB while it is behind. Past that it stops receiving, so a whole map is still sent at the watcher's pace.

**Not chosen.** Opening the stream again after a slow `apply`: the whole map cannot be resumed, and each update would still hold only 1,024 changes.
A smaller window: gRPC's least is 64 KiB. A watcher on plain gRPC still has its own library's window to read through, since the replica cannot see it.

**Tests.** `TestASlowWatcherSkipsTheStatesThatItMissed`, `TestAWatchAppliesNothingOnceItOrItsClientHasEnded`, `TestAWatchLeavesAFollowerThatBecomesLeader` and `TestMergedUpdatesLeaveWhatTheyWouldInTurn`.
