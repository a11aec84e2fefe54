# ZN3: feed servers run out of memory while a large map is loaded

**Found by** `tenfold` with feeds on a slow fleet, where the map took 120 s to load.

**How it showed.** The shards were cut as the servers started, and again 83 s later. At 180 s a server that had all 20 million regions said that it had no memory for them. The next cut came at 265 s.

**Cause,** by reading. [No cut is made while the map gains 50,000 regions a second](../capture/attach-by-sum.md#cutting-shards), since each would waste what had been attached. A server's lack of memory is not reported to the planner.
Why the cut took another two minutes after the load was not traced. The planner needs a report from every holder, and three plans in a row.

**Fix.** A shard that has grown past 2.5 million regions, and past 1.8 times what a new cut would leave it, is cut at once. That waits for no report, no trial and no end of the load, so it also covers the two minutes, whichever of those they were.
The map must have grown by a tenth since the last cut, so uneven writes cannot make it swing. `quarry status` now says when a server has no memory for its regions.

**Cost.** A cut during a load wastes what was attached, and the new keys are attached by name. With 19 million regions on eight servers that happens once if stores report scattered regions, and under ten times in key order. A server with little `--memory` can still be full until its shard has 2.5 million or the load ends.

**Test.** `TestShardsFitTheirServersWhileAMapIsLoaded`, on the planner alone. It was not run again on a fleet. The test that forbade any cut during that very load now has a load that fits.
