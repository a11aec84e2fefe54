# ZF11: on a quiet stream, one lost request still kept all short

**Found by** a model acting as a tester, on the programs of 2042be72. It is [ZF3](ZF3.md) again.

**Cause.** The last request taken had one short change, so any longer one that was lost counted against its length.

**Fix.** This was the third bug in that rule, which is [replaced](YB4.md): only repeated failures at one length count.

**Cost.** None.

**Test.** `TestOneLostShortRequestKeepsNoOthersShort`.
