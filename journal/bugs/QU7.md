# QU7. A replica of the old cluster took an emptied member of the new one

- **Found by** a model acting as tester, with real processes.
- **How it showed.** After `quarry recover`, a machine that was thought lost came back. A member that was emptied later joined the old cluster, and was never refilled.
- **Cause.** It joined whoever greeted it first, and then refused any other cluster, though it held nothing.
- **Fix.** The ID is on trial until a recovery under it succeeds. After 2 s without a complete round, another cluster may take the replica. `member add`, and `init` on restored state, accept one that is on trial.
- **Cost.** Such a refill begins 2 s late. Two clusters that both serve, and both list the address, still race for it.
- **Test.** `TestAnEmptyReplicaLeavesAClusterThatCannotRecover`.
