# ZR3: a store that the old cluster had given up served beside it

- **Found by:** A model acting as tester, on the real programs.
- **How it showed:** The old cluster ran on, and had passed the store's keys to another. A restore with that store opened, and both confirmed writes to one key.
- **Cause:** The old replicas were asked only before keys were made anew.
- **Fix:** A survey asks them before every opening, and refuses if one has removed a store that has come here. A cluster without claims opens with no plan: see [WR5](WR5.md).
- **Cost:** An opening waits for one timeout if the old addresses drop packets.
- **Test:** `TestARestoreBesideTheOldCluster`.
