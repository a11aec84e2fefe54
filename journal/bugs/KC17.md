# KC17: a follower restarted in a surge does not serve

**Found by** a model reading the project's records, and shown by one acting as tester.

**How it shows.** A follower that runs a quarter of the time is restarted while reports come as fast as the leader takes them. It does not serve in 20 s.

**Cause.** It waits for its backlog to end, and nothing slows the leader.

**Still open: no fix has been tried.**

**Case.** `TestKC17_SometimesARestartedFollowerServesInASurge`, in test/known/core. The control sends no reports, since on a slow machine a light load could be a surge.
