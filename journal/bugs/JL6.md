# JL6: from version 2²³ on, feeds did not follow an heir

**Found by** a model acting as a tester, with real servers.

**How it showed.** A store stopped ticking and stayed connected. Its regions' feeds stood still for good, though the map named their heirs.

**Cause.** A rank had 63 bits, and all that did not fit were equal. So the old owner might always have been the heir. A `conf_ver` or term from 2²⁰ on did the same.

**Fix.** A rank is the three whole numbers. Stores offer them as an [extension](../../proto/store-protocol.md#optional-extensions) of the protocol. A first answer whose ranks were cut is asked for again.

| Where a piece keeps its rank | Verdict, on paper |
|---|---|
| Whole | 24% more memory for every region, which would break the limit of 6 million |
| In 128 bits, with lengths | 12% more, and still an edge |
| Nowhere, if it does not fit | No guard against a deposed store that ticks |
| **Short if it fits, and otherwise by its hash, in a table of its zone** | Chosen. Ordinary maps pay nothing, and equal ranks still join across zones |

**Tests.** `TestAnHeirIsFollowedAtAnyRankWhileTheOldStoreStaysConnected`, `TestALateMapGivesNoKeysBackAtAnyRank` and `TestAnyInterleavingAtHighRanks`, in `internal/feed/feedsim`.

**Cost.** A region with such numbers takes up to 80 bytes more of a feed server, and any range 24 more of its store. Stores must be built with this SDK: for older ones, ranks are compared as before.
