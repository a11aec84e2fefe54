# RT5: the old cluster and the new both confirmed writes

- **Found by:** A model that read the code, and another that then showed it on the real programs.
- **How it showed:** The new cluster gave up a store that still reached the old replica, and made its keys anew.
- **Cause:** Nothing checked that the old cluster had stopped.
- **Fix:** A restore keeps the old replicas' addresses. A survey asks them before it makes keys anew, and refuses if one answers. It also refuses a store that they have removed ([ZR3](ZR3.md)). `raftstore` also ignores peers of another cluster.
  Refusing in `restore` itself was turned down, since that would forbid trying a backup out.
- **What is left:** replicas that answer at no address that the backup or a returning store knows. In one history the old replica and store 1 are dead. In the other both are cut off from the new site, and serve their own clients.
  The backup, store 2's folder and the silence are the same, and the first must make store 1's keys anew. A lease would need the old cluster to stop whenever it cannot reach store 2, so no store could fail.
  Likewise a folder looks the same whether or not a copy of it runs in the old cluster. To refuse every opening beside old replicas would cover that while they answer, but forbids trying a backup out.
  A tester broke the first form of this argument with replicas that did answer: [XR2](XR2.md), which is fixed.
- **Cost:** Such a survey waits for up to one timeout if the old addresses drop packets.
- **Test:** `TestARestoreLearnsFromStoresWithClaims`: "no key is made anew while the old cluster runs". What is left is in `test/known/restores`.
