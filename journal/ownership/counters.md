# IDs, timestamps and log positions across restores

## The problem

A backup does not know what was handed out after it, so `restore` guessed: the highest known ID plus
10¹², and the clock plus 10 s, cut to the second. Nothing made the guess true. Two restores of one
backup picked the same ID floor. One call may take a whole millisecond's timestamps, so a loop outran
the clock. `force-recover` raised no floor at all: in `TestAForcedRecoveryRepeatsNothingThatItLost`
the next ID was 4.3×10¹⁰ after 2.2×10¹² had been handed out. A restored log went on from the backup's
position, so a watch could not tell its lives apart.

## The rule

The clock is all that two lives share. So each counter has a bounded rate, in the replicated state,
and a floor is a function of the clock that rises at least twice as fast.

| | Rate | Usual floor |
|---|---|---|
| IDs | 2²⁰ a millisecond, after a burst of 2⁴¹ | 2²¹ for each millisecond since 2020 |
| Timestamps | Free up to 1 s ahead of the clock; beyond, 2¹² a millisecond after a burst of 2²⁴ | The clock plus 70 s: [a store's slack](../bugs/LE14.md) is 60 of them |
| Log positions | None is enforced: an entry a microsecond is out of reach | Microseconds since 2020 |

A restored cluster starts with empty buckets, and so stays under the floor of the next restore,
whichever backup that uses. A counter that is already past the usual floor, through a fast clock or a
typed floor, gets a floor that rises from where it stood. So does a typed floor, or the same command
given twice would repeat numbers. That costs a time floor within the next hour up to 113 s more.

A call must leave a quarter of its own size in the bucket. A loop of large calls then always leaves
enough for small ones, and no caller need be identified, which a gateway would prevent.

A forced recovery keeps the cluster, so the log must carry its jump. That is the opening entry of a [lineage](../consensus/lineages.md).

## Measured

One replica on loopback, on a shared machine at a load average near 90. For 6 s, 16 clients looped on
the largest calls of both kinds, and one other asked for 100 timestamps and then 1,000 IDs. One run each.

| | Timestamps' lead | IDs used | The small caller's pair of calls |
|---|---|---|---|
| 8bd4cbb | 31 s | 1.6×10¹⁴ | p50 4.4 ms, p99 15 ms, no errors |
| With rates | 0.99 s | 2.2×10¹², which is the burst | p50 2.4 ms, p99 8.1 ms, no errors |

In a profile of `BenchmarkContended`, looking for unallocated IDs among the reports took 0.55 s of the
39 s spent in `Apply`.

## Rejected by argument, and not built

- **A random floor.** It makes a repeat unlikely, but IDs go back half the time.
- **A ceiling with no bucket.** A leader whose clock is behind, or a high typed floor, would stop all calls.
- **A bucket on the leader, outside the log.** Each election would refill it.
- **A thousandth of the ID rate.** IDs would stay under 2⁵³ after a restore, which suits JSON readers,
  but the largest documented call would be refused for 87 minutes after one, and not 5 s.
- **Raising the counter to each reported ID.** One report of 2⁶⁴−1 would use up every ID. The state
  keeps the reported IDs above the counter as ranges, [none of them joined](../bugs/MA2.md), and steps over them on arrival.

## Wrong guesses

- A backup with no clock reading, as 8bd4cbb writes them, first got the usual ID floor plus its burst.
  That is 17 minutes ahead of the floor that a newer backup of the same cluster gets, so restoring one
  and then the other would have gone back. A counter far below the usual floor now gets exactly that.
- Two floors inside one range of reported IDs both stepped to its end, and so to the same ID.

## What cannot be known

- A clock that ran over 10 s fast, unless the backup shows it or a store says so: see [store-safety.md](../capture/store-safety.md).
- A higher floor typed at an earlier restore, unless this state descends from that one.
- What a cluster at version 1 handed out after its backup, since it has no rates.

## Replicas that differed under version 5

Past 4,096 ranges, version 5 noted an invalid report's ID by whatever verdict an earlier entry had left in working space. A replica that had just started could so skip an ID that the others did not, and a failover then handed one out twice.
Version 6 clears the verdict, but a difference that had already arisen would have lasted for good.

On leaving version 5, each replica now sets its ranges aside and hands out no ID. The leader proposes its own counter and ranges within 0.1 s, and all adopt them. Reports in between are noted whatever the counter is, so that all note the same.

| Option | Why not |
|---|---|
| Clear the verdict under version 5 too | The new binary would then differ from the released one beside it every time, and not only after a start |
| Round every counter up to 2³² | It needs no command, but every upgraded cluster would pay for longer IDs in each heartbeat |
| Put the leader's counter in each allocation | The ranges would still differ, and with them the last allocation before a failover |

While version 5 is in force, a cluster has that release's fault. No later binary can change how the released one applies the log.
