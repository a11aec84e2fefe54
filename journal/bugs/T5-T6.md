# T5, T6: tests that had become weaker

**Found by** models that compared tests with their earlier versions.

| Test | Now |
|---|---|
| The planner may copy 10% more than the least | 5% again. It copies 1.1% more |
| The alert for gateways is looked for after 6 minutes | After 2.5 again, and after 6, where a burst must not raise it |
| `TestASubscriberKeepsUpWithAShorterTTLThatItsCheckpointLearnsOf` | [TM2](TM2.md)'s fix let the subscription last 7 s with no save, and the test looked after 3. It now looks after the notice and the TTL have both passed |
| `TestAnOpeningAllowsForTheLostLeadersClock` | It was given the lead by hand, so nothing checked that a replica passes it on. `TestAForcedRecoveryAllowsForAClockThatTheSurvivorHeard` does, and fails if it does not |
| Both `TestDeposedStores…`, `TestEachWatchIsTheMinimumOverItsOwnStores` | Unchanged. They are exact for today's frontier, which settles a deposed store at its next tick and admits a bounded number of watches in a round. Their old form asserts the old design |
| `TestAnAttachCostsOtherKeysNoLookup` | **Not restored.** A store with an attach under way does look up each change's piece. That costs time, and no answer |
| Two tests of how far ahead a restore starts | One allowed an hour, and one followed the code's constant. Both now hold it to the manual's 70 s |
| `TestGatewayLimits` | Its extra wait went with KB23 |
| The orders' check, `TestAReplicaMovesWithItsFolder` | Unchanged. An earlier review found that their first forms asked for more than the manual promises, or are as strict |
| `readAt` resumes when a server gives way | **Not restored.** A machine that stalls for 750 ms gives a server cause, and the test cannot tell. Losses and repeats count across the resume |
| Sizes are not judged during a reset | **Not restored.** The manual has a reset take about a thousand regions at a time, so there is no one step to hold them to |
