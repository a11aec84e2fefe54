# NS6: one part's records hid Kafka's loss of another's

**Found by** a model acting as a tester, on the first fixes to the sinks.

**How it showed.** A partition lost the first part's change, the second part wrote there next, and markers passed the gap.

**Cause.** A run checked only that each partition was no shorter than it had seen it.

**Fix.** It keeps its last record in each partition, and reads those back whenever a connection is new or a leader's epoch has changed, without which nothing can have been lost.

**Cost.** Up to two fetches for each partition at such times.

**Test.** `TestARecordInTheRunsOwnPlaceShowsALoss`.

**What failed.** At first each new run found the same loss while it connected, and so never got to the refusal. The table of events caught that.
