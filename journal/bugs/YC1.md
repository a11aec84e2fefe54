# YC1: upgraded stores took no copies from the others, long after a restore

- **Found by:** A model acting as tester, on the real programs.
- **How it showed:** In a raftstore cluster that had once been restored, the first store to be upgraded never caught up, and the next cordon hung.
- **Cause:** [OW3](OW3.md)'s fix was in the client. New stores went to generation 0, while old ones kept the lost cluster's, and copies pass only within one.
- **Fix:** The replicas give such a cluster an empty plan, which stores of every release adopt. The client's rule is deleted.
- **Cost:** A restored cluster's surveys are numbered from 2.
- **Test:** `TestAClusterThatOpensWithNoSurveyHasAPlanForStoresOfEveryRelease`.
