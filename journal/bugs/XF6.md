# XF6: reports piled up in a feed server

**Found by** a model acting as a tester, with a replica and a feed server as processes.

**How it showed.** A store that the server had never reached split a region at 100 long keys and merged it again, 450 times. With `--memory 512MiB` the server took over 640 MiB.

**Cause.** Since [KF1](KF1-KC11.md) each report is a claim. Equal claims on neighbouring keys were never joined, and claims were not counted, so the guard on them never acted.

**Fix.** Neighbours that an edit leaves alike are joined. Claims are counted, and keys that have had no store take no more reports once regions and claims together reach the limit for regions. Reports also end when their keys are stopped. The case now peaks at 116 MiB, and its control at 102.

**Cost.** One comparison for each stretch that is edited. Keys that have had a store take every report, whatever the limit, since a feed's safety rests on it.

**Test.** `TestTheReportsOfAStoreThatIsNeverReachedDoNotPileUp`, in `internal/feed/frontier`.
