# JL1: a few long keys stopped feeds in a takeover

**Found by** a model acting as a tester, with real servers.

**How it showed.** With 60 borders of 16 KiB among a million regions, feeds stood still for 19 to 38 s after a takeover, and a bystander's for up to 19.

**Cause.** Every range of a store was charged at the length of the longest that it had ever named. Its room then held 255 claims, and each overflow walked the claims of all stores.

**Fix.** Each range counts for its own two keys. A key map now tells its observer how the ends of each value's pieces grow, so the count is exact whoever cuts a stretch.
The parts of a scan are bounded by the mean length in the store's last answer, which falls again.

**Result.** The feed went on after 0.2 s, and the bystander waited 0.5 s. The control had 0.1 and 0.4. These are single runs on shared cores.

**Test.** `TestALongKeyTakesOnlyItsOwnRoom`, in `internal/feed/frontier`.

**Cost.** None that showed.

**What failed.** A length kept in each claim undercounts when another's long keys cut the stretch, on paper. With no bound on a scan's parts, a store that ignores the protocol's bound on keys overflowed its room with every answer.

## The same edge elsewhere

A room of 8 MiB for each store was an edge too. With the room that all stores now [share](JL5.md), one may take as much as it leaves free.

| The feed goes on after | A fixed room, on very busy cores | Now, on quiet ones |
|---|---|---|
| Two heirs of 333,000 regions | 28 s | 0.1 s |
| Half of 40,000 borders are 16 KiB | 26 s | 2.1 s |

The two columns cannot be compared as times. In the first, a server used 7 core-seconds, and the rest was probably one list of vague claims a tick. Those lists now follow each other while the claims fit.

With all of these changes, and whole [ranks](JL6.md), `BenchmarkTakeover` takes 9.6, 10.1 and 9.9 µs a region before, and 10.2, 10.7 and 10.9 after, side by side.

| Other constants on the path | Left, because |
|---|---|
| 256 challenged ranges a tick | Past that a store walks the claims once a tick, and only while it ticks and loses keys at once |
| 2,048 lookups at a time | That is 100,000 regions a second at 20 ms |
| 32 lists of owed reports, in a store | They are asked for again at the next tick |

Seed 93844 of `TestAnyInterleaving` fails with and without these changes: a backlog that is draining needs a few more rounds than the test allows for it. No change is lost.
