# SV1: a scan left out a committed change, and no stream brought it

**Found by** a model acting as a tester, on the programs of e305841f. The second form was a lead of its, which a test then confirmed.

**How it showed.** A feed missed a committed write, and resolved past it with no error.

1. A scan had left out an open write's change. That write was then given a second timestamp, before `Storage` yielded the key's next change, which had committed before the scan.
2. A scan read a part again after an `ExpiredError` for some of its keys. A write that it had left out of the first key had committed meanwhile, and the key's *earlier* changes were then left out too.

**Cause.** The scan inferred that a write had committed from its being neither open nor withdrawn, and then left out all of the key's changes, as bound to come in the stream.

**Fix.** It infers nothing. `Commit` tells each scan, which leaves out the key's changes from that very timestamp on. Whatever else becomes of an open write leaves the others to be given or put off.

**Rejected.** Withdrawing the first timestamp in `keepInDoubt`, which is one line. It mends the first form only, and the next way for a write to stop being open would bring the loss back.

**Cost.** One comparison for each commit and scan under way.

**Tests.** `TestASecondTimestampHidesNoOtherWriteFromAScan`, `TestAPartThatIsReadAgainKeepsTheChangesBeforeAnOpenWrite`.
