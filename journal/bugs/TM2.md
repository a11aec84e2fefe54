# TM2: `subscription confirm` let a shortened TTL run out under a live subscriber

**Found by** a model acting as a tester of the fixes.

**How it showed.** The TTL was cut from an hour to 2 s beside `watch --consume`, and another process confirmed a receipt. The subscription was deleted.

**Cause.** Any save with the fencing token ended the notice of [SU9](SU9.md), as if the subscriber had learnt the TTL from it. [TD7](TD7.md) had mended that only within one process.

**Fix.** Only a resume ends the notice. Otherwise it runs out 5 s after the TTL was cut.

**Test.** `TestASubscriberHasTimeToLearnOfAShorterTTL`, whose case for this had asserted the bug.
