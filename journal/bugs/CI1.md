# CI1: `TestChaos` got stuck now and then

**Found by** CI, in one run of seed 0. That seed then passed over 20 runs here: the operator draws from the faults' generator, so timing changes which faults follow.

**How it showed.** After a third restore the cluster stayed closed for two minutes, with its stores up, while the status advised a survey. The log that CI kept ends before that restore, so the cause below is inferred: it gives the same status and table of stores.

**Cause.** The test was wrong. A survey refuses to open a cluster beside an old replica that is frozen, or has no majority, and says to stop it. The test's operator did so only when a survey with `--give-up-keys` said it. If no keys were lost, it repeated the first survey for ever.

**Fix.** The operator obeys that refusal from either survey. It is stricter too: the refusal must name a replica of the old cluster that does run. No wait, seed or fault has changed. A stuck run now prints the end of its story first.

**Test.** `TestChaosOperatorStopsWhatIsLeftOfTheOldCluster` sets up both states. Both got stuck as CI's run did with the earlier operator.

**Second reading.** A model that had not written the change found it looser in one way: a needless refusal beside a healthy old cluster would have been obeyed. The operator now asks the old replica itself, and obeys only if that cannot answer or has removed a store.

**Runs.** With the first form of the fix, seeds 0 to 3 passed 160 times each, beside load.
