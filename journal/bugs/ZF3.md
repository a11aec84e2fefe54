# ZF3: after one lost request a sink sent one change at a time

**Found by** a model acting as a tester, on the programs of d72d2350. It came with the fix of [YB4](YB4.md).

**How it showed.** A request of one change got no answer. Requests stayed that short for minutes.

**Cause.** The failure was charged to the length that was allowed, and not to the one that was sent.

**Fix.** Going by the length that was sent was not enough ([ZF11](ZF11.md)). Now no single failure keeps requests short.

**Cost.** None.

**Test.** `TestOneLostShortRequestKeepsNoOthersShort`.
