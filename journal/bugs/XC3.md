# XC3. Status did not say that there was no member file

- **Found by** a model acting as tester, with real processes.
- **How it showed.** With the data folder on a mount point whose parent could not be written, there was no [member file](../consensus/member-file.md), and only the log said so.
- **Cause.** The failure went no further than the log.
- **Fix.** `quarry status` lists it as a problem, and `deploy/meta.toml` names a file of its own.
- **Cost.** None. The manifest for Kubernetes has one volume, so there the file exposes no snapshot of it.
- **Test.** `TestAFailedWriteOfTheMemberFileIsReportedAndRepeated`.
