# CM6: a step was sent again without being judged again

**Found by** a model acting as a tester.

**How it showed.** The answer with a step that drops a peer was lost. Another peer died, and the map showed that. The next answer had the step, which cost the region its majority.

**Cause.** Health was checked only before a step's first sending.

**Fix.** From version 7 a step that would now cost the majority is left out of each answer, which says `cut`, so stores know that it has not ended. It is sent again when it is safe, or cancelled. `RunStore` now stops a step that has a newer serial even if the answer is cut.

**Cost.** Part of version 7. While one of a store's steps is held so, the store does not learn from the answers that others have ended. Their guards still stop them.

**Tests.** `TestAStepIsJudgedAtEverySending`, and `TestVersion6JudgesAStepOnceAndWithoutCordons` for older entries.

**Rejected.** Cancelling the order: a peer lags for a moment after every election. Marking the step as unsent: a cancel would then end at once an order that the store may be carrying out.
