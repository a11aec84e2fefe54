# XR2: keys were made anew while an old replica answered

- **Found by:** A model acting as tester, on the real programs.
- **How it showed:** A survey made keys anew beside replicas that answered it, if those came from another restore of the same backup, or if the closed cluster had been recovered. Two stores then confirmed writes to one key.
- **Cause:** The cluster knew of one other: that of its last backup, at the addresses of that time.
- **Fix:** It keeps all its *kin*: the IDs and addresses from every backup in its line, and from every folder that arrives, since rolls now have the members' addresses. A replica's status names its ancestors. No key is made anew while any other cluster
  that is kin, or descends from kin, answers at any of those addresses. To refuse whatever answers was turned down: an unrelated cluster at an old address would stop surveys for good.
- **Cost:** Section 139 of snapshots. The last 256 IDs and addresses are kept. A trial restore that runs at an old address must be stopped too.
- **Test:** `TestASecondRestoreOfABackup`: "no key is made anew beside the first", and the two that follow it.
