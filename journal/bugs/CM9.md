# CM9: a frozen giver keeps its taker from stopping

**Found by** a model acting as tester.

**How it shows.** A node is sent SIGTERM while a region arrives from a frozen one. After 90 s it still runs, with its HTTP port closed.

**Cause.** examples/node calls `Shutdown` with no deadline, and reads from a peer with none.

**Still open: no fix has been tried.**

**Case.** `TestCM9_SometimesANodeStopsThoughAGiverHasFrozen`, in test/known/stores.
