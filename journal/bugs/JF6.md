# JF6: hosted streams' buffers were outside `--memory`

**Found by** a model acting as a tester, with real servers.

**How it showed.** With 128 stalled HTTP consumers of 64 prefixes each, a server took 700 MiB with `--memory 512MiB`.

**Cause.** The server's own client has a stream for each range, and each could be sent 80 KiB.

**Fix.** A request can ask for less credit, and a hosted stream divides 128 KiB among its ranges. The same case then took 349 MiB, and 203 with one range.
Charging each range at admission would have refused such consumers long before the documented 128.

**Test.** `TestWhatWaitsInAHostedStreamDoesNotGrowWithItsRanges`.

**Cost.** A range that bursts needs a few round trips for its credit to grow. A server of v0.8.0 gives the old credit.
