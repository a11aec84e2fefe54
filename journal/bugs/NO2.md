# NO2: a trial restore's sink made the live one drop changes

**Found by** a model acting as a tester, on the programs of 53a99d6f.

**How it showed.** A backup was tried out with its sinks. The trial's wrote markers 70 s ahead into the live folder, and the live sink dropped 20 of 20 changes as covered.

**Cause.** A cluster and its restores have the same subscriptions, and no destination said which had written last.

**Fix.** A restored cluster's sink leaves its ID at the destination, and only that cluster and its own restores go on there. A second restore of the same backup needs `--after`. The manual says to start no sink in a trial.

**Cost.** The live sink must then start afresh: a trial cannot be told from a true restore, so it is not the one that is refused. A webhook cannot be asked, so there it is [the restored cluster's sink that is refused](GR1.md).

**Test.** `TestOnlyAClusterAndItsRestoresGoOnWhereItHasWritten`, `TestThirdPartyDestinationThatATrialHasWrittenIsRefused`.

**What failed.** Refusing a marker from the future would have helped only for those 70 s.
