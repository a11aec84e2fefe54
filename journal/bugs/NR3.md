# NR3: a raftstore that started during a survey listed nothing as owed

- **Found by:** A model acting as tester, on the real programs.
- **How it showed:** As [CM5](CM5.md), and the survey then called the region stuck.
- **Cause:** That fix asked only over links that were up, and a new process has none.
- **Fix:** It calls each peer. One that is frozen delays the answer by 5 s.
- **Test:** `TestAStoreAsksPeersThatItHasNoLinkToWhatItIsOwed`.
