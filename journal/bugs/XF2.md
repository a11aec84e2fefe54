# XF2: a wrong store made its own proof of a handover

**Found by** a model acting as a tester, with a replica and a feed server as processes.

**How it showed.** A deposed store released its keys and adopted them again at a higher rank, as around a split. It was followed again, though the leader's report had been seen, and resolved timestamps passed the leader's write. The leader was either unreachable or had released the keys for a moment.

**Cause.** [The earlier fix](KF1-KC11.md) took `Promised` as proof of a handover, but any store's `Release` gives one. And a store's refusal was forgotten when it left the keys.

**Fix.** A handover is proof only while the keys have one line of owners. Once a store that the map has refused or replaced releases them, they are marked, and change stores only on the map's word. The mark is on the keys and not on the store, since that may hand them to a third. It ends when they are attached to a store that the map names. Nor does their last store ever prove anything against a report.

**Still open.** A wrong store that releases keys in transit before it has ever been refused leaves no mark (`test/known/feeds`). Closing that takes a handover that names its giver, which is a change of protocol and was not tried.

**Cost.** A rightful giver can be refused too, if the map is heard before it. That move, or the next, then waits for its report. This was not measured.
The tester's first case also expects the feed to go on while the wrong store ticks at a higher version than the map's. It waits, as in [FR2](FR2.md). With that store's keys released at the end, the case passes.

**Tests.** `TestAStoreThatTheMapHasReplacedProvesNoHandover` and `TestAStoreThatTheMapRefusedProvesNoHandoverOfKeysInTransit`, in `internal/feed/simulation`.
