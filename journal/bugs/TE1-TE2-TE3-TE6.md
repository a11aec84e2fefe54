# TE1, TE2, TE3, TE6: resuming a store picked the wrong process or address

**Found by** a model acting as a tester, on the first version of [lineages](../consensus/lineages.md).

**How it showed.** After a forced recovery, a store whose new address was lost never got a timestamp, or stayed at the old one. A replaced process took its store back, after a second recovery or by asking first.

**Cause.** Any unknown session counted as later than the one that the recovery found. A resumed move waited for a silence that the process's own reports prevented, and a known session's record was ignored.

**Fix.** Each registration gets a rank, which rises across recoveries, and the highest wins. A resumed move does not wait. A client that has been fenced does not resume. It costs a number for each session in snapshots.

**Test.** `TestASessionResumesAfterAForcedRecovery`, `TestAStoreWhoseRegistrationWasLostRunsOnUntilItIsReplaced`.

**What failed, and wrong guesses.** A store's highest timestamp cannot order processes: it has slack, and one that has taken none gives its predecessor's.
