# XR6: another cluster's folder without a roll is let in

Still open: no fix has been tried.

- **Found by:** A model acting as tester, on the real programs.
- **How it showed:** Once a survey has named a store, another cluster's folder with that store ID is let in if it has no roll, as under v0.6.0, and the true folder can then be refused as old.
- **Cause, from reading:** `checkKin` takes the naming of an ID as consent to its folder.
- **Test:** `go run ./test/known XR6`. It deletes a folder's roll instead of running v0.6.0.
