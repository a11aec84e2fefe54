# OW3: new stores got no copies after a restore

- **Found by:** A model acting as tester, on the real programs.
- **How it showed:** An order to add a new raftstore waited for ever.
- **Cause:** A cluster without claims opens with no plan. Old stores kept the lost cluster's generation, new ones had 0, and copies pass only within one.
- **Fix:** The replicas give such a cluster an empty plan. At first the client did, which caused [YC1](YC1.md).
- **Cost:** None.
- **Test:** `TestARestoreLearnsFromReplicatedStores`: "a new store gets copies".
