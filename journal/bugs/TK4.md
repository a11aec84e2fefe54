# TK4: an upgrade, or a reset of other keys, gave keys that were made anew two owners

**Found by** a model acting as a tester of the operator's tools.

**How it showed.** A node of v0.4.0 made a region anew, and was cut off before its report. The replicas were upgraded, and the planner made the same region on another node. Both confirmed writes.

**Cause.** A reset, and the rise to version 5, ended every pending recreation. A region whose peers have all been removed is made anew with no roll call, so only the order kept a second owner away.

**Fix.** A recreation that has been sent stays. If its own keys are reset or unconfirmed it does end, but the next one then waits for every store's answer, its store's included.

**Test.** `TestARecreationThatItsStoreKnowsOfOutlastsAResetOfOtherKeys`.
