# A quarter of the cores, taken for 20 s

**Question.** With a sixth of a machine withheld in a mass takeover, heartbeats once reached 18 s and feeds never caught up. Does losing cores cost time in proportion, and is it then over?

`bench/badday/fewer-cores` narrows the affinity of a run's processes during `frozen-and-rush.json`. It asks for heartbeats under 20 ms within 10 s of the cores' return, and no unanswered work after that.
**Narrowing is kinder than stolen time,** which stops a thread that holds a lock. The collapse did not repeat, with v0.8.0 either.

## Results

Single void runs. Waits are p99 in ms. The last column is how long after the cores' return the last second over 20 ms came.

| Cores taken | Build | Heartbeats, worst window | Resolved lag, s | Slow until, s |
|---|---|---|---|---|
| 8 of 32, with 33 core-seconds stolen | v0.8.0 | 46 | 18.1 | 22: fails |
| 8 of 32, with 6 stolen | fb8f9856 | 72 | 14.2 | 16: fails |
| 6 of 24, shared | Three builds of this round | 26, 36, 40 | 15.0, 14.2, 18.7 | Passes |
| 12 of 24, shared | This round's | 1,400 | 28.7 | 2 |

The new build's failure is one second of 21 ms, as the frozen stores return. With a quarter taken on 32 cores, neither build left work unanswered after the cores' return. With half taken, half of the lookups went unanswered meanwhile, and feeds needed 9 s to catch up.

## Work that lateness added

| What | Now |
|---|---|
| A watch waited for a barrier after each piece, and so sent for a fifth of its time. It overflowed, and a feed server threw away 112,000 scanned regions and listed the map | It sends all that its replica has before the next barrier. It still overflows with half the cores |
| A starved client walked all its waiting calls whenever one expired: a sixth of the routers' time | The walks are rationed. With over 100 calls waiting, one may end up to 250 ms after its deadline |
| The coordinator fell behind, and ledgers went through all their reports in each round | [It is cheaper](../simulator/cheaper-checks.md) |

## Not fixed

- Watchers' attempts at a backlog are thrown away: 4.2 core-seconds in one run.
- Calls go back and forth between two slow followers, since patience ends at 2.56 s. One read of the retention held scans for 8 s.
- A client takes a crowd's overload for an outage, and queues calls for up to 10 s.
- The frontier costs about 19 µs for each region taken over, spread evenly. It was not changed.
