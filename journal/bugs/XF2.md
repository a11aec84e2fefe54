# XF2: a wrong store made its own proof of a handover

**Found by** a model acting as a tester, with a replica and a feed server as processes.

**How it showed.** A deposed store released its keys and adopted them again at a higher rank, as around a split. It was followed again, though the leader's report had been seen, and resolved timestamps passed the leader's write. The leader was either unreachable or had released the keys for a moment.

**Cause.** [The earlier fix](KF1-KC11.md) took `Promised` as proof of a handover, but any store's `Release` gives one. And a store's refusal was forgotten when it left the keys.

**Fix.** A handover is proof only while the keys have one line of owners. Once a store that the map has refused or replaced releases them, they are marked, and change stores only on the map's word. The mark is on the keys and not on the store, since that may hand them to a third. It ends when they are attached to a store that the map names. Nor does their last store ever prove anything against a report.

**Second fix.** A wrong store that released keys in transit before it had been refused left no mark. Nor did one that released them between the leader's report and its own next tick.
All these are one mistake, with [KF1](KF1-KC11.md)'s second way: a store got keys on its own word. The rule is now that it takes the map's, or that of the store which had them.
`Release` returns a `Proof`, which lists the last eight stores that handed the keys on, each with what it had promised. It must show the store that the server last followed, and any that the map has named since.
The mark is left only for that store itself, once the map has replaced it.

| Proof | Verdict, on paper |
|---|---|
| The last giver alone | A server that is two moves behind would wait for the map, which is [KF11](KF11.md) |
| A number for the whole line of owners | A merge joins two lines, and each piece would take 8 bytes more |
| Givers without their timestamps | An old copy that was once handed the keys by the same store would pass |

**Cost.** `Handover` has one more field, and a store keeps up to about 100 bytes more for each region that has moved. A rightful giver can be refused too, if the map is heard before it. That move, or the next, then waits for its report. This was not measured.
The tester's first case also expects the feed to go on while the wrong store ticks at a higher version than the map's. It waits, as in [FR2](FR2.md). With that store's keys released at the end, the case passes.

**Tests.** `TestAStoreThatWasNeverRefusedProvesNoHandoverOfKeysInTransit`, `TestAHandoverThatLeavesOutTheReportedLeaderProvesNothing`, `TestAStoreThatTheMapHasReplacedProvesNoHandover` and `TestAStoreThatTheMapRefusedProvesNoHandoverOfKeysInTransit`, in `internal/feed/simulation`.
