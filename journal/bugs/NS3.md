# NS3: a group's changes hid a trial's markers in a topic

**Found by** a model acting as a tester, on the first fixes to the sinks.

**How it showed.** With parts and live writes, both the live sink and a trial restore's ran on, and readers dropped about 1,000 of 1,200 changes.

**Cause.** Only each partition's last record was asked for its cluster, and that was a live part's change.

**Fix.** The last marker and every record after it count. A sink that was fenced reads the topic once it has fenced the other in turn, and no longer before.

**Cost.** None.

**Test.** `TestALivePartsChangesHideNoMarkerOfATrial`.
