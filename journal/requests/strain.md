# Overload, sick disks and handovers with real processes

The seeded simulation has no sockets and no queues of clients, and its disks only pretend.
`experiments/strain/run.sh` puts three real replicas through the same, with 200 stores and 200,000
regions, and ends by holding the map against every acknowledgement; nothing was lost in any run.
Each was run once, on four cores of a shared machine with a load average of 24 to 48, so the times
are not the product's figures.

## Overload

All three replicas shared one core. Short heartbeats could not overload them: they carried a million
a second, and at five million the load generator gave out first, with no refusal. Whole reports with
249-byte keys bring the capacity down to about 150,000 a second.

| Offered a second, for 12 s | Saved a second | Messages refused | Leader's peak memory | Elections | Drained within |
|---|---|---|---|---|---|
| 200,000 | 124,000 to 173,000 | 14,594 | 398 MiB, from 260 | 0 | 2 s |
| 450,000 | 123,000 to 171,000 | 15,350 | 413 MiB from the third second on, from 258 | 0 | 2 s |

Throughput did not fall as the excess grew. The stores' backlog levelled off near 800,000 reports,
since they keep only each region's newest. At five million it was the clients that slowed: with
their three cores full, as few as 100,000 a second were saved.

## Disks and handovers

At 200,000 heartbeats a second. The disk is ext4 on a loop device.

| Event | What the leader did | Longest time without an acknowledgement |
|---|---|---|
| `quarry member transfer`, five times | Handed over | 22 and 23 ms, then at most 7 ms |
| SIGTERM, five times, and each restart | Handed over and left | 14 ms |
| `fsfreeze` for 6 s | Handed over within a second, and caught up after the thaw | 20 ms |
| The disk filled | Wrote on in the segment it had, then exited with "no space left on device"; rejoined once there was room | 35 ms |

While its disk is frozen, `quarry status` lists the replica as a follower; only its applied position
gives it away.
