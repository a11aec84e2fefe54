# ZF7: the manual let an old group's second sink start too early after a restore

**Found by** a model acting as a tester, on the programs of d72d2350.

**How it showed.** The parts of a folder had different last markers. The second sink was refused, before the feed servers were back.

**Cause.** A subscription with no ID cannot show that a marker past its checkpoint is its own ([YB7](YB7.md)), and only the first sink has the operator's word.

**Fix.** The refusal stays. The manual now has the others wait for a new marker in every part. The first case types the old steps, and is still refused.

**Test.** `TestUpgradedSinkSkipsToNoMarkerThatMayBeAnothers` shows the refusal.
