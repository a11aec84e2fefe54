# TI7: a store that was drained just after a forced recovery resumed with its predecessor's labels

**Found by** a model acting as a tester of the fixes.

**How it showed.** The recovery lost a restart with new labels. After `store drain`, the running process resumed, and the store kept the old ones.

**Cause.** A resume keeps labels that an operator has set since. It took any change of the record after the recovery for that.

**Fix.** Each store keeps the rank at which a tool last set its labels, and they are kept only if that is above the registration's.

**Test.** `TestASessionResumesAfterAForcedRecovery`.
