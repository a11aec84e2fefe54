# TE12: a store that only reports never registered again after a forced recovery

**Found by** a model acting as a tester, on the first version of [lineages](../consensus/lineages.md).

**How it showed.** The recovery lost its registration, and its heartbeats were invalid until it restarted. A lost change of address showed nowhere: the map kept the old one.

**Cause.** Only an answer with timestamps named the recovery.

**Fix.** A replica's status names it too. A client that gets an answer to a report while the leader names a new one resumes its stores. The reports that it sent before then are still invalid,
as are those that name a peer which has yet to resume.

**Test.** `TestAStoreThatOnlyReportsRegistersAgainAfterAForcedRecovery`.

**What failed, and wrong guesses.** Resuming at an invalid verdict would miss the address. Resuming whenever the status changes would have tools repeat their registrations, and those can outrank a store's.
