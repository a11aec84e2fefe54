# KC14: a run of departed IDs outdates a live region

**Found by** a model that was reading the code. A model acting as a tester showed it on the programs of 528707f1.

**How it shows.** A region is evicted at version 1 and stays silent while 70,000 others leave. Its report at version 3 is outdated by a floor of 8,922, until it raises its version.

**Cause.** A run keeps only the highest version of its IDs.

**No fix is possible in bounded memory.** Let some keys be held at version 1, and let n IDs have left other keys, each at version 1 or 5. One of them now reports the first keys at version 3.
If it left at 1 it is live, and must get in. If it left at 5 the report is late, and saving it would lower that ID's epoch, against P2. Any of the n can come, so the map needs a bit for each ID that has ever left.
With fewer, two such histories have the same state. The map then takes the side that costs time and not P2.

**A position in the report does not help.** It shows when the report was sent, and a deposed leader that still runs sends old epochs at new positions.

**Looked at again, and not built.**

| Idea | Why it fails |
|---|---|
| Exact versions on disk, or packed in a byte or two each | At the rated load 13 billion IDs leave in a year, and each snapshot would carry them |
| A second, packed tier for the last few million | It moves the threshold, and takes the memory that [JM4](JM4.md) has just bounded |
| Join only runs of like versions | Neighbouring IDs' versions are unrelated, so that is a run for each ID |
| Believe a report that is sent again after its refusal, as after a reset | A deposed leader does that too |

**Test.** The known case.
