# JC3: distant followers were called cut off

**Found by** a model acting as a tester, with five voters 280 ms apart.

**How it showed.** Every replica answered lookups, but the followers were `cut off`, and `quarry status --wait` never succeeded.

**Cause.** A health check gave its read 500 ms, while a read's own deadline follows the network.

**Fix.** If the check's read is still under way, it counts the answers that the leader gave meanwhile to earlier ones. They must have come within a read's deadline, and the replica must have applied what was confirmed before the check. Such an answer is no older than the read's own would be on arrival.
The status also allowed 1.5 s for all its own reads, which failed at 600 ms. It now adds twelve times what the slowest serving replica took to answer.

| Option | Why not |
|---|---|
| Let the check wait for the read, up to 3.5 s | Probes of Kubernetes and of earlier releases wait one second, and the status could not tell a distant replica from a frozen one |
| Begin the status's 1.5 s again at each answer | Tried: 55 statuses in 15 runs still lacked something, since a client gives up its first tries |

**Cost.** Beside distant replicas, a frozen feed server holds the status up for 7.5 s. A client that is itself some 150 ms from the replicas may still find them `unreachable`: that was not tried.

**Test.** `TestVotersWhoseReadsOutlastAHealthCheckAreHealthyUntilTheyAreCutOff`.
