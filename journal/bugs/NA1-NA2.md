# NA1, NA2: a group's markers can pass Kafka's loss of a part's last changes

**Found by** a model acting as a tester, on the later fixes to the sinks.

**How it showed.** A partition lost a change that the second part had checkpointed since the last marker. The first part marked past it. If the second part's sink was running, it then stopped, with advice that kept the gap (NA1). If it had been restarted, and other records made up the offsets, nothing noticed (NA2).

**Cause.** The part that marks knows only its own records, and a bookmark has only the sum of the partitions' ends.

**Fix.** **Open.** Only the advice is mended: a group that has seen a loss is told to start afresh. Comparing the other parts' sums before each marker was weighed, and one later write hides the loss from that too. A proof needs each part's last offset in each partition to outlast its run, and to reach the part that marks.

**Cost.** Such a group can no longer continue its topic.

**Test.** `go run ./test/known NA1 NA2`. Only NA1's case shows the new advice.
