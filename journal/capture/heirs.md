# Only an heir to silent stores needs no map

The exception for heirs lost writes too, and [has been removed](#silence-shows-nothing).

## The problem

[Ranks](ranks.md) replaced [claims](../bugs/PL19-feeds.md), and feeds then missed writes that 30a1359 had delivered. A model acting as a tester counted them, with a replica and a feed server as processes.

| Of 200 writes, lost in silence | Claims | Ranks | Both |
|---|---|---|---|
| A deposed store ticks, and the map has a gap | 0 | 200 | 0 |
| An old copy has a higher version | 0 | 199 | 0 |
| It has a higher term too | 0 | 200 | 0 |

The simulation showed three more. Without ranks, [TL2](../bugs/TL1-TL2.md) was back. A new server gave keys to a high rank against the map. And a wrong store's answer was used if it had just released the keys.

## Options

| Option | Verdict |
|---|---|
| Claims alone | Loses none of these, but `takeover` lags by 12 s |
| No map if the last store has not ticked since the offer | Turned down on paper: that is true of nearly every first answer |
| No map if its tick trails by half a second | Built. But no store ticks while the replicas are down, so all look silent to the first that does again |
| **Claims, but for a later term against stores that have missed five of the heir's ticks** | Chosen. A store can raise a version by itself, so that is not enough |

An answer for keys that have left again still advances them, if its store was an heir, and every rival adopted them after its tick. So a starved server advances, though only with ranks.

## Comparing the rules

The same 20,000 random histories, of 40 steps with wrong stores, cut paths and a late map, ran on claims alone and on this rule. Claims lose a write in 4,367, since a wrong store that is heard alone is followed.
Those that claims lose at the wrong store's next tick are left out of the last column.

| The wrong store has | Lost by this rule | Only by it |
|---|---|---|
| No rank, like the others | 4,324 | 0 |
| Its old rank | 3,209 | 6 |
| A higher version | 3,224 | 6 |
| A higher term too | 3,981 | 23 |

In those of them that were read, a wrong store with a later term ticked five times while the keys' store was unheard. A takeover with a late report looks the same, so no rule that spares it the wait can tell. That is RK1.

## What it costs

| | Ranks | Both |
|---|---|---|
| Lag of `takeover` in ms, at full size for 40 s on 32 cores. One seed, alternately, and all void for the simulator's lateness | 6,390; 6,259; 6,291 | 6,455; 6,619; 7,340 |
| Its repeated deliveries. The last was not traced | 5,918; 8,876; 5,452 | 43,060; 8,395; 1,643,518 |
| `BenchmarkTakeover`, µs of CPU a region, with the stores'. Single runs on busy cores, the second under the profiler | 14 | 25 |

A claim is one more cold search, on the way of live events. A new server again waits for late reports.

## What failed

- Without waking a claimant when its rival leaves, keys stayed disputed for a tick after each move that was heard out of order.
- A refused claim at first stopped counting once the keys' store had left them. The comparison lost five histories to that.
- Only connected stores were challenged, so one that came back ticked past the claims made meanwhile.
- A lane moved on only if the map had contradicted an answer. Keys behind disputed ones stood still in one seed of 2,000.
- Going by the map in every dispute would give keys back to a deposed store while a report is late. So they stand still while the map and the ranks disagree.

## Silence shows nothing

RK1 was a gap with no error, which is no price for 5 s of lag. It had a twin that was older than ranks: keys whose store's connection had broken, or whose stream had a gap,
counted as nobody's, and went to any lone offer with a later term or with no rank. `TestNoStorePassesALeaderThatIsUnheard` lost writes in all three ways.

Keys now change stores without the map only if their last store was heard to leave them. The count of ticks is gone. A takeover again waits for its report.

What remains is a wrong store that is the only one heard: it has the keys already, or first offers them between the giver's Leave and the taker's Offer. Asking the map would not cure the first,
since the map may be late too. It would cure the second, but every ordinary move would then wait for its report.

`takeover` at a fifth of its size then had a lag of 9,765 ms at p99 and 11,451 at most, a delivery p99 of 82 ms, and 385 repeats, in one valid run. The workload takes up to 6 s to choose an heir, and holds 1% of reports for up to 8 s more.
Having the feed server report the offer would end that wait, and would put a wrong store's offer in the map: RK1 again, for routers too.

The 1.6 million repeats above fit 100 subscribers to every key that each changed servers once, for half their keys, while 6.5 s of 5,000 writes a second were unresolved. That is arithmetic, and was not traced.
