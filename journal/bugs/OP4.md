# OP4: a backup that failed counted as taken

**Found by** a model acting as a tester, on the programs of 94ca7c1.

**How it showed.** A nightly backup that was refused, or had no room, renewed `quarry_last_backup_timestamp_seconds`, so the alert never fired.

**Cause.** The replica noted the time when it had sent the last byte.

**Fix.** The Go client says that it will confirm, and calls `ConfirmBackup` once the writer and `BackupAndKeep`'s function have succeeded. A gRPC caller that does not offer to confirm is counted as before, or its alert would start to fire.

**Test.** `TestOnlyABackupThatWasSavedCountsAsTaken`.
