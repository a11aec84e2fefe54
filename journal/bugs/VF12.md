# VF12: a subscription made during the upgrade had no start that was admitted

**Found by** a model acting as a tester, on the programs of 211be8f5. It came with the fix of [VF2](VF2.md).

**Cause.** An old sink's markers name no source, and a subscription's own checkpoint is often past its marker. So `--after` the marker went back, and `--after` the checkpoint looked like a gap.

**Fix.** Where the markers name no source, `--after` may be past them, as in v0.6.0.

**Cost.** There, an operator who gives a later timestamp than the manual says skips what lies between.

**Test.** `TestATopicThatNamesNoSourceNeedsTheOperatorsWordOnce`.
