# LE2: a store's process that ran through a forced recovery could never be fenced

**Found by** a model acting as a tester, on the programs of 94ca7c1.

**How it showed.** A forced recovery lost a store's restart. The running process went on getting timestamps after a third had taken the store over, and `RunStore` ended as invalid.

**Cause.** Only sessions that the state lists are ever fenced, and it had never heard of this one. The cluster keeps its ID, so nothing made the process register again.

**Fix.** An answer with timestamps names the last forced recovery, and after one a session that no store lists is refused. At either sign the client
repeats its registrations, with the highest numbers that it was given, and asks again. The [last to have registered](TE1-TE2-TE3-TE6.md) keeps the store.
An older client cannot do this, so its lost session is fenced. In a cluster that was ever forced, it costs a store's process one more call for each store when it starts,
and the process of a store that was drained and removed gets no more timestamps.

**Test.** `TestASessionResumesAfterAForcedRecovery`, `TestAStoreWhoseRegistrationWasLostRunsOnUntilItIsReplaced`.

**What failed, and wrong guesses.** The first fix had the request name the recovery. Gateways, those of the last release too, refuse a request with a third number.
