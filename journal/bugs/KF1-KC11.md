# KF1, KC11: feeds followed a store that wrongly had keys, if it alone was heard

**Found by** random histories ([heirs](../capture/heirs.md)). A model acting as a tester then showed both ways with processes.

**How it showed.** Resolved timestamps passed the true leader's writes, with no error:

1. The map had named an heir for 3 s, but the feed server could not reach it, and the old store went on ticking.
2. A third store offered keys in transit, with a later term, and got them without the map.

**Cause.** The map was asked only when a second store's offer was heard. And a rank, which is a store's own word, was taken as proof of a handover.

**Fix.**

1. Feed servers already watched the map. Each report is now a claim, which stops the keys on any other store before its next tick, until a lookup made afterwards names one. If the watch has missed changes, the map is listed. History and contents are not read from a disputed store past where its keys stand.
2. Keys in transit go without the map only to a store that was handed them: its `Handover.Promised`, which comes from `Release`, must reach the tick at which they left.

Asking the map after every move would be simpler. But the `rated` workload holds 1% of reports for up to 8 s, at 200 moves a second, so a subscriber to every key would always be seconds behind. That is arithmetic, and was not run. It would not narrow the exception below.

**What cannot be fixed.** Suppose that the old store ticks on, and that neither the map nor a feed server has heard from its heir. All that they have been sent is then just what they would be sent had there been no takeover, when feeds must advance. Only waiting for every store's tick, for every key, would tell the two apart, and then any dead store would stop all feeds (P9).
The same goes for an heir whose report the map refuses, because the wrong store has reported a higher epoch: that looks like [FR2](FR2.md) with the parts exchanged.

**What could be, and is not.** A report takes effect when the feed server hears it, and not when it is saved. To close that gap each tick would have to wait for a read of the map, and a server that is cut off from the replicas would stop at once.
An heir that was heard but has lost its connection, or gives no epoch and term, holds nothing up until its report either. It cannot be told from a deposed store that has died, which must not hold up a takeover.

**Cost.** A move whose `Handover` did not come from `Release`, or whose taker has the SDK of v0.6.0, waits for its report. `storenode` and the replicated example are of the first kind, and report at once. A wrong report now stops the feeds of its keys, until it is reset and their owner has reported. Each change of a route costs a feed server one search. The store protocol has one more number for each part, sent only if asked for.

**Tests.** `TestAStoreThatTheMapHasReplacedIsNotFollowed`, `TestKeysInTransitGoOnlyToAStoreThatWasHandedThem`, `TestNoWriteIsPassedOnceItsLeadersReportIsHeard` and `TestReportsThatAreHeardLateHoldNothingUp`, in `internal/feed/simulation`. `TestCaptureHearsOfALeaderFromTheMapAlone`, in `internal/feed/capture`.

## Whether the rest can be fixed

Let A be the deposed store that ticks on, and B its heir, which commits at W. A feed goes wrong when it resolves a tick of A that is past W. There are three stretches of time.

1. **B has committed, and its report is not saved.** The map, A's stream and every other store's are as in a history in which B never took over and is only silent. In that one the feed must advance, or a dead store would stop other stores' feeds. No rule in a feed server or a replica tells them apart. This is the known case.
2. **The report is saved, and this server has not heard it.** The server could hold each tick until its watch had passed a read of the map that began after that tick.
3. **It has heard.** That is fixed.

Closing the second was designed, and not built. Alone it gives no promise that can be stated: the rules let B commit before it reports, a late report is an ordinary fault, and so the first stretch is as long as ever.
Both close only if B also waits for its report's acknowledgement before its first commit. That is one more obligation, which guards against a store that breaks one: A and B are the same program, and one that keeps the present rule, to tick only for keys that it has confirmed, needs neither.
Its price would fall on every sound cluster. An idle watch answers five times a second, so each resolved timestamp would be about 200 ms later, by arithmetic. And every feed would stand still whenever its server's watch fell behind, as in another range's takeover, which breaks P9.

So the first stretch cannot be fixed outside the stores, and the second is a choice.

**A model acting as a tester could not break this for the first stretch, and broke it in part for the second (NU10).** A promise can be stated after all: no write is passed that begins after its leader's report was acknowledged.
And the stretch has no bound: a server that was cut off from the replicas and the heir resolved 62 s past the map's naming of that, which is when the test ended.
Holding ticks that are some 10 s past the watch's last word would bound it, and delay nothing on a sound cluster. It would stop the feeds of a server that is cut off from the replicas, which go on today. That has now been built.

## The bound

A feed server passes over ticks, applies no answers, and reads nothing from a store past its last believed tick, unless it has heard every report that was saved more than 10 s ago. So it passes no write that begins more than 10 s after its leader's report was acknowledged.

| Tried on paper | Verdict |
|---|---|
| Cap the resolved timestamps | The keys would still stand at the deposed store's tick, and the heir's history be read from there |
| Count 10 s in timestamps | They crawl while they are ahead of the clock, and the bound would be lost |
| Count from the watch's last update | A server that thaws, or has a slow link, gets old updates that look new |
| Read a position, and wait for the watch to pass it | Only size queries give one, and those are refused while the index is built |
| **Begin a new watch every 2 s** | Chosen. A replica catches up before it serves one, so its first whole state has all that was saved before it began. |

A watch that has missed changes is followed by a listing, and the bound is longer by as long as that makes progress. At first only a finished listing counted.
But a third of 5.7 million regions were then taken over on full cores, the listing took over 10 s, and every feed of a sound cluster stood still for it, which breaks P9.

**Cost.** All feeds of a server stand still once it is 10 s behind the map: cut off from the replicas, or too busy to keep up with it. They went on before. Subscribers then move to another server, and `quarry lag` says why. Each server makes one more call every 2 s.

**Tests.** `TestTicksCountOnlyWhileTheMapIsHeard`, in `internal/feed/capture`. `TestAnHeirsWritesAreDeliveredOnceAServerThatLackedTheMapHearsIt` and `TestAnyInterleavingWhileTheMapComesAndGoes`, in `internal/feed/feedsim`.

**Still open** are the first stretch, for which no fix is possible, and those 10 s.

Another model looked for a way through the timestamps, since both stores take theirs from the replicas. Those could refuse the deposed store only once the heir has named its keys to them, before its first commit. That is the obligation that was rejected above, so the argument stands.
