# KB21, T3, T7: three old records about elections

**Found by** a model that read the project's records. Each was tried again. No code changed.

**KB21: a killed replica's return once held reports up for 876 ms on the fleet.** A start ends the term, and acknowledgements then wait for several syncs in a row: the fence, the votes
and the new term's first entry. The simulation killed a leader and brought it back, with 40 seeds for each of 24 settings of size, network and disk. For three replicas on a quick network:

| A sync takes up to | Longest pause otherwise, median / worst | At the return |
|---|---|---|
| 1 ms | 5 / 5 ms | 5 / 8 ms |
| 20 ms | 20 / 25 ms | 48 / 65 ms |
| 100 ms | 91 / 100 ms | 280 / 382 ms |
| 300 ms | 255 / 290 ms | 904 / 1,298 ms |

Five replicas and delays of up to 70 ms changed little, and no setting had an outlier. So slow syncs are enough to explain such a pause, and that run had one of 5 s later on.
It is not proved that they were the cause, and the fleet was not run again.
On real processes, six leaders were killed and brought back under 5,000 reports a second. The longest wait for an acknowledgement was 140 ms, and the slowest sync 36 ms. That was one run on three cores, which the simulator called void for its own lateness.

**T3: `TestFloodOfReportsDrainsUnderOneLeader` lost its leader now and then.** It passed 40 of 40 runs, and 8 of 8 under `-race`, with its data on a disk and three copies sharing four cores
with the simulation. Later it passed 6 of 6 under `-race` with 32 threads on three cores. So nothing was learnt beyond [the two causes that were mended](../requests/fair-writes.md#the-flood-test).

**T7: tests that pass by their seeds.**

- The full network, when the leader's links fill at once: 400 runs had at most five elections, which is the test's limit.
- The network that stops and reorders still fails 3 of 200 runs, all with stops of 1.5 s. In each the leader stepped down at 0.4 s stop after stop, so its timeout had not grown. A leader measures an outage by a late answer to a heartbeat of the term that it
  gave up. If its own later pre-vote overtakes the heartbeats, the followers have left that term and send none. That is inferred from the code. One TCP connection carries both, so it cannot reorder them.
  A later run failed 3 of 200 again, and the network that stops but keeps order passed 200 of 200.
- The planted `keep-a-pooled-slice` was caught in 10 of 10 tries, each time by all three runs of its test.

**Long runs of the simulation need the default `GOGC`.** A closed map stays reachable for two collections, through its pool of readers, and the storms close thousands. With `GOGC=400` the heap
grew about twofold at each collection, and one run filled a machine. With the default it stays under about 2 GiB.
