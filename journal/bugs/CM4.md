# CM4: the sender of a snapshot has no deadline

**Found by** a model acting as tester.

**How it shows.** A snapshot's connection goes silent while all others work. A minute later the follower still lags, and with one more peer down the region takes no write.

**Cause.** In examples/raftstore/snapshot.go only the receiver has a deadline.

**Fix.** Every call between example stores goes through `storehttp.Call` and `Answer`. The caller gives up after 10 s in which nothing has passed. The receiver sends the status 102 each second while it works, since the caller cannot otherwise tell a long save, or a wait behind another snapshot, from silence.

**Cost.** About 30 bytes a second for each open call. A snapshot whose connection fails is begun again, from a newer state.

**Tests.** `TestASnapshotWhoseConnectionGoesSilentIsSentAgain`, in test/, and `TestACallerGivesUpOnSilence`, in sdk/storehttp.
