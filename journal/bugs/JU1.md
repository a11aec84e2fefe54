# JU1: an emptied table passed for exact

**Found by** a model acting as a tester, on the programs of 53a99d6f.

**How it showed.** The runbook said to empty the copy, and two refusals then led to a sink that ran on the empty table.

**Cause.** `quarry_progress` knew only a timestamp. The advice named an `--after` that the subscription had to refuse.

**Fix.** It also has a total of the rows, so a table that was emptied or changed is refused. An emptied one is filled by a subscription that owes its contents, so the runbook's steps work. An empty table is not taken as filled by `--after`, and a filled one gets its timestamp only once the checkpoint has moved. See [the decision](../subscriptions/table-proofs.md).

**Cost.** Each start reads the whole table. The sink's role must own `quarry_progress`, to add the columns.

**Test.** `TestThirdPartyTableWhoseRowsWereChangedIsRefused`, `TestThirdPartyTableIsTakenAsFilledOnlyWithRowsAndAtItsCheckpoint`, and the emptied cells of `TestThirdPartyATableThroughEveryEvent`.

**What failed.** A table of v0.8.0 has no total, and was believed as it was found. This page said that no fix could do better. A tester showed that the checkpoint holds the contents at the table's timestamp, so the first start now counts those and the rows: `TestThirdPartyTableWithNoTotalIsComparedWithTheRange`. That costs one reading of the range, and misses changed values, since an operator may have filled the table with other timestamps.

## Folders, buckets and topics of v0.8.0

They were believed, since a crash leaves their last marker behind the checkpoint just as a loss does. But the two need not be told apart. No marker covers what lies between, so a run now reads that from the history and sends it again, before anything else.
If the history is gone it refuses, and names the `--after` with which a sound one goes on. Refusing in every case would have stopped sound upgrades.

**Cost.** A sink of v0.8.0 that was killed between a checkpoint and its marker repeats that interval's changes. If it then stayed down for longer than the retention window, it needs `--after` once.

**Tests.** `TestAFolderThatIsBehindItsCheckpointIsFilled`, `TestAFolderThatCanNoLongerBeFilledIsRefused` and `TestATopicOfTheLastReleaseThatIsBehindItsCheckpointIsFilled`.

**Still believed.**

- One with no marker. That release kept no record of where a subscription began, so there is nowhere to send from, and a new destination that was given `--after` looks the same. `go run ./test/known JU1` shows it.
- A topic with parts. Its marker nearly always trails a checkpoint, and one part would mark it while another was being filled.
- A copy that was made in mid-write. Its note has no [seal](../subscriptions/sealed-notes.md).

## Rows that change under a running sink

They were found only at its next start, and a changed value never, since the total had only timestamps. It now has a hash of each whole row, and the sink adds it up again over a second connection, in one snapshot with the total. It rests for a second for each MiB of the table, and for 10 s at least.

| Option | Verdict |
|---|---|
| A trigger that notes any other writer | Exact and at once. But it needs the table's owner, misses writes to a partition, and would count a sink of v0.8.0 |
| PostgreSQL's counts of rows written | They take in aborted merges, and a closed connection's arrive late. A poor link would then have the table read at each connection |
| Rest for a hundred times as long as a reading took | Built first. One reading that waited for a lock put the next off for days |

**Cost.** A start now reads long values too, and each merge reads the value that it replaces. The table differs from the range until the next audit, which for 100 GiB is a day.

**Test.** `TestThirdPartyTableWhoseValueIsChangedUnderItsSinkStopsThat`.
