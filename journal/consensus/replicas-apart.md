# Replicas that are 2 ms apart

**Problem.** On separate machines a heartbeat spent 2.9 ms inside the leader, and 6.9 at p99. Loopback could not show why, and proxies hide the distance from TCP.

[`experiments/apart`](../../experiments/apart/run) gives each replica a network namespace, and carries their IP packets to each other in 0.8 ms. Clients reach them directly.
The load is the rated heartbeats, splits, merges and moves of 600 stores, on 400,000 regions, with 5,000 lookups a second. Waits are in ms.

## Where the time went

This is one run on four cores of a shared machine. It agrees with the real machines.

| Step | Typical | p99 | Its limit |
|---|---|---|---|
| A sweep of the sockets | 0.01 | 0.1 | |
| **An entry's first report waits to be proposed** | **0.98** | 1.9 | 0 |
| Until a majority has it | 2.53 | 4.9 | 2.0: a round trip of 1.6 and a sync of 0.41. The instrument's own threads add to that |
| Applying; answering | 0.06; 0.09 | 0.3; 0.4 | |
| In the leader | 3.5 | 6.6 | 2.1 |

The leader already sends an entry while it syncs it, and commits on any two disks. A write of the log takes 0.35 ms from being queued to being reported, which is its sync.
A goroutine that wakes the next and then waits hands over its thread, so the steps between stages cost cores and almost no time. **Only two waits were turns:** the pause after a small entry, and that between read rounds.

## The options

Variants [took turns](../../experiments/apart/turns.patch) of half a second within one run of 30 s, on 12 cores that were kept for it, with a shared disk. Each set both pauses alike.
The second run added a random 0.3 ms to each packet, and kept their order. Cells have the median and the p99.

| Pause | Entries a second | A heartbeat in the leader | With jitter | A follower's wait for a read index | With jitter | The leader's cores; a follower's |
|---|---|---|---|---|---|---|
| Before: 1 ms, and longer behind three entries | 770 | 3.10; 4.9 | 3.96; 7.7 | 2.77; 3.8 | 3.81; 7.1 | 1.22; 0.89 |
| **0.5 ms** | 1,400 | 2.81; 4.4 | 3.76; 7.8 | 2.28; 3.6 | 3.46; 6.9 | 1.41; 1.09 |
| 0.25 ms | 2,300 | 2.74; 5.0 | 3.85; 8.3 | 2.12; 3.8 | 3.42; 7.4 | 1.65; 1.09 |
| None | 4,400 | 2.65; 5.1 | 3.80; 8.1 | 2.09; 3.9 | 3.50; 7.5 | 1.81; 1.09 |
| Entries until the leader's own sync ends, and reads as before | 2,100 | 2.74; 4.1 | 3.74; 9.0 | 2.79; 3.7 | 3.91; 8.0 | 1.53; 1.04 |

**Half a millisecond is the knee.** It gains heartbeats 0.2 to 0.3 ms and lookups 0.35 to 0.5, for 0.2 cores on each replica and nearly twice the packets between them. On a quicker network the commit ends the pause first, as before.
Shorter pauses lengthen the commit itself, from 2.33 to 2.50, or from 3.25 to 3.60 with jitter: an entry then waits for the follower's last sync, and for the packet ahead of it.

In `rated-ticked` on one machine, the old and new pauses took turns for 22 s. The leader had a median of 1.07 and 1.02, and the replicas took 3.91 and 3.96 cores. The p99 was 6.3 and 7.1, in a run with a sync of 34.

The pause now grows only behind eight entries, so a commit of up to 4 ms lengthens none. Up to 48 small entries may be open, which covers commits of 70 ms as 16 did 60.

## What failed

- **Wrong guess: that BBR's pacing, or its narrow window every ten seconds, delays commits.** Two more runs had Reno on the replicas' links, at the same time as those above. Commits took 2.39 against 2.33, and 3.26 against 3.25 with jitter.
- Overlapping a follower's syncs was not built. A log tells damage from a torn write by each write beginning after the last was synced.

## What stands in the way

A heartbeat now spends 0.5 ms in the leader beyond its commit. **The p99 hardly moved, since it is the commit's:** 3.8 of 4.4, and 7.2 of 7.8 with jitter. That is the network and the disk.

**Tests.** `TestACommitAcrossANetworkLengthensNoPause`, `TestSmallEntriesAreSpreadOverASlowCommit`.
