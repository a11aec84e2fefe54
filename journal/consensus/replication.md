# The shape of replication

Latencies here were taken on a shared 32-core machine with a load average of 8 to 60. They rank
designs; they are not the product's figures.

## A core that anyone may run

`internal/consensus/core` has no goroutine, clock or socket. Work that blocks is handed out as
closures on four lanes (log, apply, snapshot files, spare segments), so a simulation decides when
each runs and when it is reported. The server puts one mutex around the core, and whichever
goroutine has an event runs it. A central Raft goroutine would add a wake-up at every step. In a
profile of three replicas committing 4,000 writes a second the core took 14% of the CPU, syncs 21%
and Go's scheduler 25%.

The library's election jitter comes from `crypto/rand`, so followers are never ticked: the core
keeps its own timer and calls `Campaign`. That also lets followers campaign in turn, 30 ms apart,
and at once when the leader's connection closes. Timeouts count ticks, so a replica that was frozen
does not conclude that the others were silent. The figures below are with a fixed timeout of 400 ms;
[elections.md](elections.md) has what replaced it.

| Fault | Longest gap between acknowledgements (real processes, 50,000 regions, two runs) |
|---|---|
| Leader killed | 54 and 28 ms |
| Leader frozen | 442 and 403 ms |
| Leader cut off | 2.9 s (a 3 s stall of the shared disk fell in it) and 409 ms |

With 2 million regions, all three replicas were serving 3.0 to 3.1 s after one restart and 2.7 to
3.8 s after another, mostly loading the snapshot and replaying the log.

## Committing

- The library applies only what the local disk holds. The core tells it at once that an entry is
  stored, and holds back only votes and acknowledgements, so a commit waits for the two fastest
  disks of three. A leader whose disk hangs keeps committing until it hands over half a second later.
- A follower answers a notice of commit with a repeat of its last acknowledgement. Those are
  limited to one a tick.
- Pipeline depth, from `BenchmarkCommit` (1 KB every 250 µs, loopback, two runs):

  | Depth | p50 ms | p99 ms | Cores, all three and the load |
  |---|---|---|---|
  | 1 | 0.64, 0.59 | 1.4, 1.2 | 1.7 |
  | 2 | 0.57, 0.49 | 2.1, 4.8 | 2.1 |
  | 4 | 0.49, 0.52 | 2.6, 1.4 | 2.2 |
  | 8 | 0.47, 0.49 | 1.3, 1.4 | 2.2 |

  On loopback the differences are near the noise. Four was chosen to cover a sync plus a round trip
  on a real network, which this benchmark lacks.
- Counting entries alone was wrong: with entries ending at 64 KiB it capped throughput at 256 KiB a
  commit, with no goroutine busy. Large entries are now limited by bytes (4 MiB).

## Reads

All waiters share one round, a channel that is closed. Rounds are 1 ms apart while writes go on,
since each cost the leader a heartbeat to every follower ([no longer](raft-messages.md)). At first they were always paced, and a
lone client of an idle cluster paid 1.6 ms a query for it.

Reads also caused the worst bug seen with real processes: a leader at 4.7 GiB. While the library is
probing a follower, each answered heartbeat sends it another batch, and reads make thousands of
heartbeats a second. The link's queue was bounded in messages, on the wrong belief that Raft bounds
the bytes. Probes are now paced and the queue is bounded in bytes. The same run peaks at 171 MiB.

## Founding

Writing a first state on every replica needs a protocol for being interrupted halfway. Instead one
replica writes it, in one rename, and the others are filled as if they had been wiped. A restored
backup founds a cluster the same way. `init` refuses if any address already belongs to a cluster.

## The seeded simulation

`internal/consensus/simulation` runs the core with the real state, tree and index for eight
simulated seconds of faults on one to five voters: delay, full links, loss, repeats, one-way cuts, pauses,
clock jumps, kills, power loss in mid-write, failing, hung and slow disks, flipped bits, old and
empty disks, handovers and changes of membership. It then heals a bare majority of recovered
replicas, or all, and requires progress. The feeds' frontier has a simulation of its own: see
`capture-protocol.md`.

The first 10,000 seeds found two stalls (see `recovery.md`) and no wrong answer. After the fixes
seeds 0 to 19,999 pass; the first 10,000 acknowledge 4.2 million writes and 2.2 million reads under
88,594 leaderships. A scripted scenario found that a successor ignores the call to take over while
a change of membership is unapplied, which held writes for 400 ms; it now retries.

To see whether the checks can fail, bugs were planted, and the default 60 seeds run:

| Planted bug | Seeds that failed |
|---|---|
| Acknowledging before the sync | 5 |
| Reading without a read index | 44 |
| Voting from an old disk | 4 |
| No floor | 6 |
| No fence | 1 |
| Trusting the page cache after a failed sync | 3 |

The first three are kept in `test/planted/`. Two mistakes were the tests' own: the simulated end of
a connection could overtake the messages sent on it, and the probing test counted ordinary batches
as repeats.

### A second look at those two corrections

Each was checked afterwards, apart from the work that made it, by undoing it or the fix it guards.

- **The end of a connection: justified.** The server reports a close from the goroutine that reads
  that connection, after its last message, so the old order cannot happen on one connection. With
  the old order only `TestALeaderWhoseDiskFailsStops` fails, on time (320 to 433 ms against 200) and
  not on an answer: a late message revives the dead leader until the timeout. No limit was changed,
  and the storms' stragglers still arrive after a close.
- **The probing test: justified, but it had become less strict.** One seed sends 12 probes and 3
  ordinary batches, which missed "fewer than 15 in all" with the pacing working. Without the pacing
  one batch is sent 390 to 409 times, so 12 for each catches it as surely. But nothing bounded the
  number of different batches any more. It is now at most 4, so the total is bounded again. The later
  change to the file (200ae67) only added tests after this one, and dropped no assertion.

## Followers that apply too slowly

Under `tenfold` the followers seemed far behind in applying, and 98% of lookups went unanswered ([fleet.md](../measuring/fleet.md#overload-no-longer-causes-elections)).
The code allows that. Notice of a commit rides on every append and heartbeat, so it cannot lag the log. But a follower acknowledges what it has
synced, applied or not, and the leader is held back only by its own applying. An overloaded leader applies as fast as it can, so a follower that also answers
reads has no way to catch up. In the simulation, a follower that applied a fifth of the writes was 16,400 entries behind after 42 s, with 1.5 MB of
log, and both were still growing evenly. A read there waits for all of it, and so fails.

| Option | Result |
|---|---|
| Hold writes until a follower has nearly applied them | Would keep one follower readable, but makes every write wait on followers' pauses, such as loading a snapshot. Not built |
| A follower that is far behind drops appends | The leader would read back and send its whole window after each probe. Not built |
| It withholds acknowledgements past two snapshots' worth of unapplied log (shipped) | The leader's window fills, and later it sends a snapshot. The same run has at most 160 KB of log, and the longest pause in writes stays under 5 ms |

This bounds the disk, and the backlog that a follower must apply if it is elected. If no majority can keep up, writes slow to its pace once that
much has built up: with the third replica dead, 1,978 to 1,991 writes of the 2,000 that the slow one could apply, with pauses of at most 100 ms.
The alternative was to run until its disk was full. **It does not make a lagging follower readable.** Only the leader is sure to be current,
so that is a matter of where clients send reads. None of this was run on the fleet.

The first version made the slow follower's disk larger, 8 MB, which showed an older fault. A replica that was writing its own snapshot refused the
leader's only after saving all of it, the leader sent it again at once, and each refused copy waited for its removal behind the entries being applied. The
recipient now waits until it has room before it reads the file, and removes a refused one directly.

Slow applying and slow snapshots are now among the storms' faults, and seeds 0 to 19,999 pass with them.
