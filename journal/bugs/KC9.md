# KC9: under version 5's rules, replicas can differ on the next ID

**Found by** a model reading the project's records. **Still open** while any member runs v0.5.0.

**How it shows.** Past 4,096 runs of IDs that stores made up, a refused report is noted on some replicas and not on others. Their counters then part, and a new leader can repeat IDs.

**Cause.** Version 5 reads a verdict that an earlier entry left in memory, which differs after a restart.

**Why it stays.** The replica that repeats an ID can be one of v0.5.0, which cannot be changed. An upgraded leader could refuse IDs until the upgrade ends. To be safe it would have to in nearly every cluster,
since the state does not say whether the table was ever full, and that stops all splits while leaving old leaders as they were. That was judged by reading, and not built. The fault ends with the upgrade ([BR2](BR2.md)).

**Case.** `TestKC9_SometimesNoIDRepeatsDuringAnUpgrade`, in test/known/ids.
