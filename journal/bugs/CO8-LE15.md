# Faults of a disk were taken for faults of a snapshot's connection

**Found by** models acting as testers.

**How it showed.** A replica with no room for the leader's snapshot stayed `catching up` and logged nothing. A leader whose snapshot
file had been deleted refilled nobody.

**Cause.** Both ends treated any error of a transfer, other than a failed checksum, as a reason to send again.

**Fix.** The recipient exits with the cause when its own file operations fail, as for any other write. The sender treats a snapshot that is gone or
unreadable as damaged, and writes another. Retiring a file that is already gone is no error: that would have stopped the replica at its next snapshot.

**Tests.** `TestADiskThatCannotTakeTheLeadersSnapshotEndsRun`, `TestAMissingSnapshotIsWrittenAgain`.

**Later (TM7).** A tester model took the snapshot's permissions away, and the leader again refilled nobody. That counts as damage too, and such a file is removed, not kept as
the spare: the next snapshot would have failed on it. `TestASnapshotThatMayNotBeOpenedIsWrittenAgain` fails without either half.
