# YB10: an upgraded sink refuses its own destination, if the subscription was made during the upgrade

**Found by** a model acting as a tester, on the programs of bdb0a8de.

This is the cost of [YB7](YB7.md)'s fix, and is kept. A destination of v0.6.0 does not say whose it is, so it looks the same whether this subscription wrote it or an earlier one of its name.
The refusal names the next step, `--after`, and the changelog has it too. `TestATopicThatNamesNoSourceNeedsTheOperatorsWordOnce` shows it.
