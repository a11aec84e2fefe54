# NC2: the planner merged regions after `--no-merge` was saved

**Found by** a model acting as a tester.

**How it showed.** The rule was saved while a planner's order was still moving a region to its neighbour. The merge was sent afterwards, and the rule was `met`.

**Cause.** A rule refused merges from older plans, but cancelled only the pending orders that drop a peer.

**Fix.** From version 9, any change to the rules of some keys cancels the planners' pending merges there. That covers new borders and `--split-after` too. An operator's own order stays.

**Test.** `TestARuleCancelsAPlannersPendingMerge`.

**Cost.** A merge that the new rule allows is planned again. One that a store has already begun can still end, as with any cancelled step.
