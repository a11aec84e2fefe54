# XR2: keys are made anew while an old replica answers

Still open: no fix has been tried.

- **Found by:** A model acting as tester, on the real programs.
- **How it showed:** A survey can make keys anew beside replicas that still run and answer, if those came from another restore of the same backup, or if the closed cluster was recovered; two stores then confirm writes to one key.
- **Cause, from reading:** `checkStopped` knows only the ID of the cluster that was backed up, and `Descend` overwrites `lostReplicas`.
- **Test:** `go run ./test/known XR2`. It shows the second restore, not the recovery.
