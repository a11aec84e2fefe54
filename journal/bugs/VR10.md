# VR10. A drain whose only taker was cordoned was accepted

- **Found by** a model acting as tester, with real processes.
- **How it showed.** It waited, and status said that no store was up, took orders and had room.
- **Cause.** The check counted a cordoned store as a taker, and the planner did not.
- **Fix.** The check leaves it out, and the words for a region without a taker mention cordons.
- **Cost.** Such a drain can begin only once the cordon has ended.
- **Test.** `TestADrainDoesNotCountOnACordonedStore`.
