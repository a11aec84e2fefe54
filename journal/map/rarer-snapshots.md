# Snapshots: cheaper, and so rarer

## The problem

In `tenfold` snapshots took 1.6 to 2.4 of the replicas' 10.4 cores. One took 14 s, and was due every 14 to 21. They cannot cost only what changed, since every region changes every 10 s.

A restart takes (R + ρB) / (1 − ρ), where B is the age of the last whole snapshot ([restarting.md](../consensus/restarting.md)). If one takes T to write and they begin I apart, B is T + I/2 on average.
So **each second saved in writing buys two between snapshots**, at the same time to restart. It also saves more than itself, since a region that changes before its turn must be set aside.

## Cheaper

Alone, a region takes 150 ns. Beside heartbeats it took 300, and on the full machine about 620, where plain computing was 1.85 times as slow too. The rest was cache misses that nothing overlapped.

| Miss | Change | Its share of the profile |
|---|---|---|
| The history of changes, in the applying core's cache | Fetched 64 at a time. The size index gains too | With the next, 8% to 4% |
| Whether a leaf has been passed, and whether it was set aside | Two bits for each leaf, in place of a byte and a map | The map: 2% to none |
| Using a block of the arena again | Blocks are kept until the end | 6% to under 1% |
| Fetching each state that was set aside | They are fetched together | 11% to 8% |

`BenchmarkContended` at 10 million regions and 4 million heartbeats a second, in turns, on four busy cores. The changes were not timed apart.

| Processor time | Before | After |
|---|---|---|
| A byte of snapshot, ns | 5.8, 6.9 | 4.5, 5.3 |
| The size index for a report, ns | 112, 108 | 81, 100 |

The index also no longer fetches the tree's upper levels, which are in the cache.

## Rarer

A snapshot is due after 0.67 to 1 of its size in log, where it was 0.5 to 0.75. In `tenfold` that takes I from 18 s to 24, so B stays at 23 s if T falls from 14 to 11. In three whole runs the leader's T was 10.1 to 12.5 s.
I first chose 0.75, which by this formula let B grow. **No restart was timed at full size.** On one folder of 4 million regions, v0.7.0 served after 1.9, 1.3, 1.6 and 2.6 s, and this build after 2.0, 1.4, 1.5 and 2.3, in turns.

It is also due once applying has taken 4 s, and twice as long as the last snapshot did, with the same jitter: without it, a tester saw three replicas write together. Bytes are a poor measure of a first load, of splits, or of a slow machine, whose restart could replay for minutes.
`TestALogThatWasSlowToApplyIsReplacedThoughItIsShort` covers that.

## Not built

| Option | Why not |
|---|---|
| Only the regions that changed | All do. Only their sizes and times would be a third of the bytes, but needs a second format, and chains of files for backups and new members |
| Records in the order of their slots | No scattered reads, but equal maps would no longer give equal bytes, which is how replicas are compared |
| An image of the memory | 2.6 GB for 1, and the disk is shared with the log |
| No reading back, which is a quarter of the cost | It has caught a fault of the encoder, and guards the log against damaged memory |
| Fewer snapshots on the leader | A leader that dies would take longer to return |

## A tester's trials

A model read the changes, and ran the real programs for about 15 minutes on four busy cores. Servers built with the race detector went through five faults and 24 snapshots behind two gateways.
Others, under TLS and with long splits, were killed, emptied and put back. Neither run gave a wrong answer or a race. The second missed a grace, since its simulator was 2.7 s late.

It found that the size index gave way while it held its lock, which took sizes from 9 to 37 ms beside busy threads, and that the rule of 4 s had no jitter. Both are mended. It did not time a restart at full size.
