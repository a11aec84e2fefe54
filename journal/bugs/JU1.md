# JU1: an emptied table passed for exact

**Found by** a model acting as a tester, on the programs of 53a99d6f.

**How it showed.** The runbook said to empty the copy, and two refusals then led to a sink that ran on the empty table.

**Cause.** `quarry_progress` knew only a timestamp. The advice named an `--after` that the subscription had to refuse.

**Fix.** It also has a total of the rows, so a table that was emptied or changed is refused. An emptied one is filled by a subscription that owes its contents, so the runbook's steps work. An empty table is not taken as filled by `--after`, and a filled one gets its timestamp only once the checkpoint has moved. See [the decision](../subscriptions/table-proofs.md).

**Cost.** Each start reads the whole table. The sink's role must own `quarry_progress`, to add the columns.

**Test.** `TestThirdPartyTableWhoseRowsWereChangedIsRefused`, `TestThirdPartyTableIsTakenAsFilledOnlyWithRowsAndAtItsCheckpoint`, and the emptied cells of `TestThirdPartyATableThroughEveryEvent`.

**What failed.** A table of v0.8.0 has no total, so it is believed as it is found the first time.
