# JO5, JU5 and JU6: planners that waited or exited wrongly, and a wrong cause

**Found by** models acting as testers, one of which had only the manual.

| | How it showed | Cause | Fix | Test |
|---|---|---|---|---|
| JO5 | A planner with a range and `--peers` stayed up, planned nothing, and logged that the cluster does not answer | `refusal.From` took an error that wraps a bare reason for an outage | It knows the reason. So the planner exits with its advice, as it does for a misspelt `--spread` | `TestAWrappedReasonIsNotTakenForAnOutage` |
| JU5 | `rebalance --keep-running` exited at once if the replicas were not up yet | It made the check that is meant for someone at a terminal | It waits, as sinks and feed servers do | `TestAPlannerThatKeepsRunningWaitsForReplicasThatAreLate` |
| JU6 | The dashboard blamed TLS for a frozen replica | Any failure to read a server's first bytes counted as hanging up | Only an end of the stream, or a reset, does | `TestOnlyAServerThatHangsUpIsSuspectedOfTLS` |

JO5's command worked in v0.7.0, and is still refused: the flags are saved for all keys. docs/upgrading.md has the step. The tester's case upgrades from v0.7.0 by rolling, which is now refused, and so decides nothing.

**Cost.** None.
