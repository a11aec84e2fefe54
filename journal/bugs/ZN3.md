# ZN3: feed servers run out of memory while a large map is loaded

**Found by** `tenfold` with feeds on a slow fleet, where the map took 120 s to load. **Still open.**

**How it showed.** The shards were cut as the servers started, and again 83 s later. At 180 s a server that had all 20 million regions said that it had no memory for them. The next cut came at 265 s.

**Cause,** by reading. [No cut is made while the map gains 50,000 regions a second](../capture/attach-by-sum.md#cutting-shards), since each would waste what had been attached. A server's lack of memory is not reported to the planner.
Why the cut took another two minutes after the load was not traced. The planner needs a report from every holder, and three plans in a row.

**Not tried.** A cut as soon as a shard has more regions than a server can hold. Starting the feed servers after the stores have reported avoids it.

**Case.** `go run ./test/known ZN3` has the planner alone, and shows only the first part.
