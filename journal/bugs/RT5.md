# RT5: the old cluster and the new both confirmed writes

- **Found by:** A model that read the code, and another that then showed it on the real programs.
- **How it showed:** The new cluster gave up a store that still reached the old replica, and made its keys anew.
- **Cause:** Nothing checked that the old cluster had stopped.
- **Fix:** A restore keeps the old replicas' addresses. A survey asks them before it makes keys anew, and refuses if one answers. Until then each key has one owner. `raftstore` also ignores peers of another cluster.
  Refusing in `restore` itself was turned down, since that would forbid trying a backup out.
- **What is left:** old replicas that have moved since the backup, or that the command cannot reach. One that is cut off looks just like one that is dead, and a restore must get past the dead.
- **Cost:** Such a survey waits for up to one timeout if the old addresses drop packets.
- **Test:** `TestARestoreLearnsFromStoresWithClaims`: "no key is made anew while the old cluster runs". What is left is in `test/known/restores`.
- **Still open, and fixable (XR2):** the check passes another restore of the same backup at the old address, and a recovery of a closed cluster forgets the addresses.
