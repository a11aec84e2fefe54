# NR4: a late store that the old cluster had removed still got in

- **Found by:** A model acting as tester, on the real programs.
- **How it showed:** As [WR5](WR5.md), if its roll had old addresses, or it had none.
- **Cause:** It asked only at its roll's addresses.
- **Fix:** It asks at those that the cluster knows too.
- **Test:** `TestAReplicatedStoreThatTheOldClusterRemovedStaysOut`: "even without a roll".
