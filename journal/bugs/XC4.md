# XC4. Another cluster's member file was ignored

- **Found by** a model acting as tester, with real processes.
- **How it showed.** After a restore, folders that were put back to copies from before it served the old cluster.
- **Cause.** A [member file](../consensus/member-file.md) that was not its own counted as missing at most.
- **Fix.** A folder records which cluster the file named when it got its ID. Beside a file of any other cluster, the replica refuses to start.
- **Cost.** A folder that is moved to a machine of another cluster must bring its file, or that machine's must be deleted.
- **Test.** `TestAFolderOfTheMachinesEarlierClusterIsRefused`.
