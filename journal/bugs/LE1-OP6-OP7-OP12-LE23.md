# LE1, OP6, OP7, OP12, LE23: the repair after a forced recovery came late, or never

**Found by** models acting as testers, on the programs of 94ca7c1.

**How it showed.** Region IDs started again from 1, in 6 of 14 tries with no further fault. A store's highest timestamp was ignored. Feed servers exited with
"the log has not reached position". In mid-upgrade the floors were not raised at all, or hours later, which expired newer feeds.

**Cause.** The jump was a command that the leader owed only in memory, only if it had heard the right round, and only from cluster version 2. Reads and registrations
did not wait for it. It was also a weaker copy of what a restore does.

**Fix.** It is now the opening entry of a [lineage](../consensus/lineages.md), which the consensus core proposes until the state has it, and before which nothing is read or written.
It shares `allowForLoss` with a restore, and raises the cluster version. It also moves the generation of the feed shards and the IDs of orders past any that were lost.
Watches are marked with the lineage's ID. The cost is that every voter that takes part must run this release.

**Test.** `TestSeedsWithForcedRecoveries` holds IDs and timestamps across lineages, with crashes at each step. `TestAnOpeningAllowsForWhatWasLostAtAnyVersion` covers the entry.

**What failed, and wrong guesses.** Saving the duty in the `identity` file and clearing it later needs a second write that can itself be lost. Comparing the saved lineage with the state's needs none.
