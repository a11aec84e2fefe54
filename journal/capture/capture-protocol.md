# The protocol between stores and feed servers

This is the first protocol. [capture-scans.md](capture-scans.md) says what replaced its connections and replays.

The problem: get every change to a feed server once, in per-key order, with resolved timestamps that
survive 833 splits and merges and 200 moves a second, takeovers, and restarts of either side.

## Keys, not regions

The starting plan was a resolved timestamp for each region, a tick that lists the regions that lag,
and state carried through splits and merges. Working out the merge case (two timestamps, two sets of
open writes, a write floor) showed that none of it is needed: nothing a subscriber is promised
mentions a region. So a store tracks the key ranges it owns and its open writes by key, and a
region's resolved timestamp is derived when asked for.

- A split or merge inside one store is no call and no message (`TestSplitsAndMergesSendNothing`).
- A transaction held open holds its own keys, and not the rest of their regions.
- A write is mentioned to feed servers only if a tick passes it. Its commit lifts the hold in the
  same message, so the key jumps to the latest tick. The simpler rule, lowering the whole tick to the
  oldest young write, was not built: with some write always waiting for its timestamp somewhere, it
  would put a whole-keyspace subscriber two ticks behind instead of one.

## One way to take up a range

A moved range can be heard of from its new owner before its old one. Two designs were considered:

| | Wait for the old owner's last word | Always read history again |
|---|---|---|
| Needs | a handover token, a parking buffer with a limit, a timeout, and re-reading as the fallback | re-reading |
| Costs for each move | nothing, if the last word comes first | a round trip and one `History` call |
| Repeats | none | the range's changes of the last tick or so |

Only the second was built. The fallback is needed anyway, for takeovers and reconnects, and running
it 200 times a second keeps it tested. The token also had a hole: a node that saved a handover, took
writes, crashed and adopted it again would have looked continuous.

The argument for it is short. A stream that replays a key from at or below where the key stands, and
then goes on live, is a gapless prefix of that key's changes. Any interleaving of such streams has
its first deliveries in commit order. So the frontier never has to know who *really* owns a key, and
compares no epochs: it drops what is resolved, and lets the last store to attach speak for the key.

That left one liveness hole. A deposed store that thaws can attach a range it has lost, and take it
from the real owner, who does not know. The fix needs no epoch either: a store that had keys taken is
asked for them again at its next tick, which a deposed store cannot send.

Waiting for that tick was not enough. On two cores, a socket test with quick successive moves and no
further tick hung in 11 runs of 60: a former owner, heard late, took the range from the current one
and then left it. The model had hidden this by settling with two ticks. The store is now also asked
when the taker leaves; the model settles with one tick, and the socket test passed 60 runs of 60.

The map is therefore used to find stores, to cut short a reconnection's backoff, and to route reads
of older history. Its watch is not used to say which store speaks for a key: that is not ordered
with a store's changes, and the store's own stream is. The argument fails if a store that has lost keys goes on ticking,
so where two offer the same keys the map is asked after each scan: see [bugs/PL19-feeds.md](../bugs/PL19-feeds.md).

## What the model found

`TestAnyInterleaving` runs the production store, session and frontier through 4,000 random steps a
seed, with further steps inside history scans and socket writes. It passed when first run, and on
20,000 seeds, which proved nothing until it had been seen to fail. Sixteen bugs were planted:

| Planted bug | Seeds of 300 that failed |
|---|---|
| A tick passes an open write (`test/planted`) | 273 |
| A range in transit holds nothing (`test/planted`) | 258 |
| Live changes accepted from an unattached store | 258 |
| A range in transit forgets its holds | 211 |
| A new stream is not told of existing holds | 200 |
| Re-reading starts from the tick, ignoring holds | 190 |
| A held key gets its neighbours' floor | 152 |
| Attaching sets no floor | 150 |
| Floors cleared by the tick, ignoring holds | 110 |
| A store is not asked for keys taken from it | 93 |
| Live changes not checked against the floor | 72 |
| Waiting events not sent before a scan | 58 |
| A release during a scan goes unnoticed | 34 |
| Unchecked output of such a scan is sent | 0, then 19 |
| No check before a write in mid-scan | 0, then 3 |
| A deposed store's hold still counts | 0 |

The last three survived at first. The model deleted a released range's history in one step, which is
kinder than a real engine; it now leaves it half deleted. The last bug only delays, and only while the
deposed store stays frozen, which the model's settled states never have. All three now have scenario
tests.

Its seeds did not replay exactly, as a checksum of every frame showed: a store sent its holds in the
order of a Go map. They are sorted now, and 1,000 seeds each gave the same bytes twice. Seeds 0 to
9,999 then passed. It has no clock to skew, and leaves out the capture's sockets and the fan-out.

## Other systems' bugs

| Reported | Here |
|---|---|
| tiflow#667, a commit below the watermark after a merge and a split | `TestNothingResolvedIsReplayedAfterAMerge` |
| tiflow#873, the watermark regresses for a late lock | `TestRecoveredWriteDoesNotPullARangeBack` |
| tikv#10215, a merge overlooks a lock | `TestMergeKeepsAnOpenWrite` |
| tikv#12174, the watermark overtakes a scan | `TestTicksAndCommitsDoNotOvertakeAStalledScan` |
| tiflow#5477, commits and rollbacks in mid-scan lose data | The same test; the model compares values |
| cockroach#118477, an apparent abort releases the watermark | Cannot arise. The library never infers a transaction's fate: a hold ends only when the key's owner calls `Commit` or `Abort` |
| cockroach#123371, a scan restarted twice loses rows | `TestScanInterruptedTwiceLosesNothing`, `TestHistoryOfARegionThatMovesInMidRead` |
| cockroach#132438, a slow reader starves catch-ups | `TestStalledReadDoesNotHoldUpAnother`. No turn is held while a reader waits |
| ticdc#3462, a stalled sink exhausts memory | `TestStalledFeedServerCatchesUpFromHistory` |
| etcd#15220, progress overtakes a backlog | Cannot arise between store and server: ticks share one queue with changes. The scenarios check the watches after every event |
| etcd#17529, a silent gap after compaction | `TestDiscardedHistoryExpiresOnlyItsOwnRange`, `TestReadsThatCannotSucceed` |
| tikv#15999, one slow store delays many regions | `TestSilentStoreHoldsOnlyItsOwnRanges`. Confirming ownership is the node's job |
