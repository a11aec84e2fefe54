# JX14: the check of a bucket tried only conditions that must fail

**Found by** a model acting as a tester, on the programs of 53a99d6f.

**How it showed.** Behind a proxy that refused every `If-Match`, the sink took the subscription over and never wrote.

**Cause.** Nothing tried a true condition.

**Fix.** The check does, and refuses the server.

**Cost.** One more write at each start.

**Test.** `TestThirdPartyS3ThatMeetsNoConditionIsRefusedAtTheStart`.
