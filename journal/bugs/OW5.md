# OW5: a follower of a busy region does not catch up

**Found by** a model acting as tester.

**How it shows.** A region of 32 MiB takes about 2,500 writes a second. A follower behind 400 Mbit/s is paused briefly, and still lags 30 s later.

**Cause.** raftstore cuts the log to 1,024 entries even while a snapshot is on its way, so each is too old on arrival.

**Fix.** A leader keeps the entries after a snapshot that is on its way, and those that a follower which it hears still lacks. In the first case, at 3,000 writes a second, the follower is now sent 35 MB and catches up, where 1,122 MB had not been enough.

**Cost.** A follower that is alive, and too slow ever to catch up, can make a region's log grow to about 1 GiB before it is cut.

**Test.** `TestALogIsKeptForAFollowerThatIsCatchingUp`, in examples/raftstore.
