# ZP2: `rule drop` left an inner rule that could not be met

**Found by** a model acting as a tester, as a lead that the test below confirmed.

**How it showed.** An outer rule required SSDs, a middle one allowed more disks, and an inner one asked for more peers than there were SSDs. The middle one was dropped without a word.

**Cause.** Only `rule set` checked what rules inherit.

**Fix.** The leader refuses a drop after which the rules for some keys could not be met, if they can be now. Keys whose rules cannot be met already never hold a drop up, so a bad set of rules can be taken apart.

**Cost.** One more write for each drop, and it waits for other checks.

**Not covered.** A rule that ends by `--for` is not checked. Status then names the regions that break the others.

**Test.** `TestARuleThatAnotherNeedsIsNotDropped`.
