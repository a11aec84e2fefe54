# JX1: entries that conflicted with a snapshot survived it

**Found by** a model acting as tester, on the programs of 53a99d6f.

**How it showed.** With five hashistore peers that only crashed and restarted, 59 of 200 confirmed writes were gone, and 64 that never committed could be read.

**Cause.** hashicorp/raft keeps a log's last entries when it installs a snapshot, whether or not they agree. A later leader sent them on as committed.

**Fix.** The library installs no snapshot. The copy stops, saves it, and starts again, and every start cuts the log to what agrees with the newest snapshot. That also mends folders of earlier releases. `IsMonotonic`, which the tester had tried, is not enough: see [libraries](../placement/what-libraries-leave-out.md).

The same reading showed two more faults, which are mended too. A follower committed entries of its own beyond those that an append had shown it. And it refused for good an append that began before its own snapshot.

**Cost.** A start drops the entries that the snapshot covers, so a leader that has just restarted sends a snapshot to a peer that is further behind than that.

**Tests.** `TestTheStoreConforms/conflict`, with `hashistore-keep-conflicting-entries`; `TestASnapshotLeavesOnlyEntriesThatAgreeWhereverACrashComes`; `TestAnAppendCommitsNoMoreThanItShowsAndSkipsWhatASnapshotHas`.
