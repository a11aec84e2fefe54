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
