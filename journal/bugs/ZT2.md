# ZT2. Two rules that needed each other could not be dropped

- **Found by** a model acting as tester, with real processes.
- **How it showed.** One required a zone and the other led there, inside a rule that did both in another zone.
- **Cause.** The fix of [ZP2](ZP2.md) refused each for the sake of the other.
- **Fix.** A drop is refused only for the sake of a rule that could itself go first, as far as those keys are concerned.
- **Cost.** Between the two drops the second rule is not met, which `quarry rule list` shows.
- **Test.** `TestARuleThatAnotherNeedsIsNotDropped`.
