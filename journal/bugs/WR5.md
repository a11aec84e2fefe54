# WR5: a replicated store that the old cluster had removed served beside it

- **Found by:** A model acting as tester, on the real programs.
- **How it showed:** The old replicas answered, and two stores confirmed writes to one key.
- **Cause:** The check of [ZR3](ZR3.md) comes before a plan, and a cluster without claims opens with none.
- **Fix:** Naming such a cluster's stores asks the old replicas first. It refuses if they have removed any store that this cluster has not, since even one that is not named may come later.
  A replicated folder that comes after the naming asks for itself, at its roll's addresses. Those may be new to the cluster, and the removal may be later than the naming.
  Having such a roll undo the naming was turned down: a program that names the stores first would wait for good.
- **Cost:** Naming, and a late store's start, wait for one timeout if the old addresses drop packets. An old replica that runs without a majority must be stopped first, as with claims.
- **What is left:** As with claims, nothing stops an operator from giving a store up in the old cluster after it has started in the new one. A late store ignores a server that does not identify itself ([NR4](NR4.md)).
- **Test:** `TestAReplicatedStoreThatTheOldClusterRemovedStaysOut`.
