# A key's order while its capture stops

## The problem

A key's changes arrived out of order with no fault at all, when a hot range made shards move on a busy machine. A model acting as a tester saw it in 10 of 13 runs of
[`hot-range-order`](../../bench/feeds/hot-range-order.json) on three cores. `TestAnyInterleaving` had passed thousands of seeds, since it runs on one goroutine and so takes `Stop` as one step.

A stream has two ways to decide whether a change is delivered. The slow one finds the key's piece. The fast one, for a stream with nothing left to attach, only asks whether the key is captured.
`Stop` ended the pieces, zone by zone, and then cleared the captured keys. In between the two ways disagreed: a stream dropped a change by the slow one, settled, and delivered the key's next by the fast one.

## Options

| Option | Result |
|---|---|
| Do all of `Stop` under the lock that streams share | Right, in six runs of six. But every stream stalls for as long as `Stop` takes, which was once 1.2 s |
| Clear the captured keys first, and the pieces after | Not built, since it is worse. The fast way then drops changes while the piece still follows its store's ticks, so a watch passes a change that was never delivered |
| No fast way | Right, but finding the piece is most of a change's cost |
| **Name the keys that are stopping, and let only their pieces decide** | Ships. `Stop` takes the shared lock twice, for an assignment each. The fast way costs one more test of a pointer |

The rule is that at any moment one thing decides for a key. A piece stops under its zone's lock, once, so what is delivered is a prefix of the key's changes.

## Its kind

| Where the fast way meets | Why the two agree |
|---|---|
| `Start` | It runs under the shared lock, and leaves every stream unsettled |
| A want that is dropped because its piece has just stopped | The stream settles without the key's history. The same fix covers it |
| Another store's attach | The loser is unsettled, under the zone's lock, before the piece changes. What it has in hand follows on from what it gave, and the winner replays from no later |
| A floor that another store raises | The changes up to it are given out first |
| A claim | The stream itself moves the keys, and defers them in the same step |

A stream that loses keys can give out a repeat after their watch has passed it. No subscriber sees one, since each reads the log only above its own resolved timestamp.

## Tests

`TestStopLeavesNoGap` forces the race. `TestAllAtOnce` runs real stores' streams on a goroutine each, beside starts, stops, moves, takeovers and `Advance`, and checks the record afterwards.
Without the fix it fails in at least 2 of its 30 seeds, on two cores and on three. With it, 600 seeds pass.

`hot-range-order` on three cores of a machine that was full of other work, with the old build run in between:

| Build | Runs | With changes out of order | Missed `drain_s` of 15 s |
|---|---|---|---|
| 30a1359 | 9 | 5, with 1 to 2,752 each | 1, at 58 s |
| With the fix | 20 | 0 | 4, at 18 to 35 s |

All were void, since the simulator was late.
