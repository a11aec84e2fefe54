# HL7: receipts of a lost cluster pass, if they come in order (open)

**Found by** a model acting as tester of the fix of [HL4](HL1-HL6.md), in 3 of 3 runs.

**How it shows.** A restore lost a store that had seen timestamps jump, and was opened with `--keep-feeds`. A consumer confirms a receipt from before the restore's timestamp, and then one from after it. Both are taken, and it misses a write to the new cluster. The second by itself is refused.

**Cause.** The first save is taken to show that the subscriber is before the restore, and so clears the mark that its token is the lost cluster's. That is true of one that reads on from there, and not of one that works through a backlog.

**Left to try.** Clear the mark only when a feed begins under the token. That needs a request which says so, and the finding came too late to build and test it.

**Case.** `go run ./test/known HL7`.
