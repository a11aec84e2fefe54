# OW5: a follower of a busy region does not catch up

**Found by** a model acting as tester.

**How it shows.** A region of 32 MiB takes about 2,500 writes a second. A follower behind 400 Mbit/s is paused briefly, and still lags 30 s later.

**Cause.** raftstore cuts the log to 1,024 entries even while a snapshot is on its way, so each is too old on arrival.

**Still open: no fix has been tried.**

**Case.** `TestOW5_SometimesAFollowerOfABusyRegionCatchesUp`, in test/known/stores. The control ends the writes. The first control only slowed them, which a slow machine could turn into the trigger.
