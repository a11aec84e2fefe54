# YC9: after a restore, only one folder of v0.5.0 could start

- **Found by:** A model acting as tester, on the real programs.
- **How it showed:** Once one node had registered in a closed cluster, each other with a folder of v0.5.0 exited, and the survey offered only to give it up.
- **Cause:** [KC8](KC8.md)'s first fix looked regions up, which a closed cluster with claims refuses.
- **Fix:** A closed cluster is not asked, since its map has no times of reports anyway.
- **Cost:** None.
- **Test:** `TestStorenodeConvertsAFolderInAClosedClusterWithClaims`.
