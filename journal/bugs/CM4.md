# CM4: the sender of a snapshot has no deadline

**Found by** a model acting as tester.

**How it shows.** A snapshot's connection goes silent while all others work. A minute later the follower still lags, and with one more peer down the region takes no write.

**Cause.** In examples/raftstore/snapshot.go only the receiver has a deadline.

**Still open: no fix has been tried.**

**Case.** `TestCM4_SometimesASnapshotWhoseConnectionGoesSilentIsSentAgain`, in test/known/stores.
