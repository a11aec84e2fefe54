# LE2: a store's process that ran through a forced recovery could never be fenced

**Found by** a model acting as a tester, on the programs of 94ca7c1.

**How it showed.** A forced recovery lost a store's restart. The running process went on getting timestamps after a third had taken the store over, and `RunStore` ended as invalid.

**Cause.** Only sessions that the state lists are ever fenced, and it had never heard of this one. The cluster keeps its ID, so nothing made the process register again.

**Fix.** A request for timestamps names the last forced recovery that its session knows of. If there is a later one, the answer is that, and no timestamp. The client then
repeats its registrations, with the highest numbers that it was given. A lost session may take a store from the one that had it at the recovery, and from no later one.
An older client cannot do this, so its lost session is fenced. It costs a store's process one more call for each store when it starts, in a cluster that was ever forced,
and up to ten bytes in each request for timestamps.

**Test.** `TestASessionResumesAfterAForcedRecovery`, `TestAStoreWhoseRegistrationWasLostRunsOnUntilItIsReplaced`.

**What failed, and wrong guesses.** Refusing every unknown session would also stop the process of a store that was drained and removed, and would leave a known
session no occasion to give its bounds.
