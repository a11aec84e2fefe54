# BR3. A restore that was cut short counted as an empty folder

- **Found by** a model acting as tester, with real processes.
- **How it showed.** `quarry restore` was killed, and a script went on. `init` founded an empty, open cluster, which handed out ID 1.
- **Cause.** A replica looked only for the finished file. And while the backup was being read, there was no file at all.
- **Fix.** `restore` and `recover` create the unfinished file before they read anything, and no replica starts on a folder that has it. One that fails with an error takes the file away again.
- **Cost.** None.
- **Test.** `TestNoReplicaStartsOnARestoreThatWasKilled`.
