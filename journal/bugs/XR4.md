# XR4: an abandoned restore makes an old folder the newest

Still open: no fix has been tried.

- **Found by:** A model acting as tester, on the real programs.
- **How it showed:** An old copy of a store's folder that answered the survey of an abandoned restore counts as the newest in the next restore, and the writes that it lacks are lost.
- **Cause, from reading:** Joining a survey saves a mark with the closed cluster's registration, which is above every mark of the lost cluster.
- **Test:** `go run ./test/known XR4`.
