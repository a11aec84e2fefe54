# YA5. A current folder is refused after an abandoned upgrade (open)

- **Found by** a model acting as tester, with real processes.
- **How it showed.** A replica tried this release and went back. The cluster was restored under v0.6.0 and upgraded, and the replica exited with advice to empty its folder. Another tester listed it as YC4.
- **Cause.** v0.6.0 does not record which cluster a folder follows.
- **Fix.** Only of the message, which now says when to delete the file. In one history, v0.6.0 made the folder after the file's cluster. In the other it made it before, and the folder is an old copy. Only a clock could order them, and serving the second loses writes.
- **Cost.** The operator deletes one file.
- **Test.** `go run ./test/known YA5`.
