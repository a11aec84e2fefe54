# VR4. Two rules that needed each other could not be dropped around a third

- **Found by** a model acting as tester, with real processes.
- **How it showed.** Both drops were refused, and blamed a narrower rule of `--no-merge`.
- **Cause.** That of [VR3](VR3.md): the narrowest rule could go first.
- **Fix.** The same. A rule that asks nothing of stores is never blamed.
- **Cost.** None.
- **Test.** `TestOnlyTwoRulesThatNeedEachOtherMayLeaveOneUnmet`.
