# VR3. A rule that others needed could be dropped

- **Found by** a model acting as tester, with real processes.
- **How it showed.** After the drop, some keys needed three peers on one store.
- **Cause.** The fix of [ZT2](ZT2.md) excused any drop if the narrowest rule could not go first, even for the sake of a third.
- **Fix.** The narrowest rule plays no part. A harmful drop is excused only for one of two rules of which neither can go alone, and both can together. Only those that give `--require` and `--leaders` can be such a pair.
- **Cost.** None.
- **Test.** `TestOnlyTwoRulesThatNeedEachOtherMayLeaveOneUnmet`.
