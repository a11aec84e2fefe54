# KC19. A starved cluster did not recover in time

- **Found by** a model, once, in seed 17401 of `TestChaos`, with ten clusters on three cores.
- **How it showed.** Seeds 17400 to 17409 were run again that way. 17401 passed, and 17402, 17403 and 17409 failed alike, the last before any fault. Status called replicas unreachable, since its calls timed out.
- **Cause.** The clusters served: in each failure's report, every store had been heard within 3 s. The status is taken in the test's own process, which also runs all ten clusters' clients, and most likely got too little of the cores to be answered in time. That process was not profiled.
- **Shown alone** by letting `quarry status` run for a millisecond in each second. It called serving replicas unreachable in four runs of four, since its second of patience passed while it stood still.
- **Fix.** Surveys of replicas and feed servers, and the rest of a status, count their patience in ticks of 50 ms, which stop with the process. Six such runs of six then reached every replica. `TestChaos` is unchanged, and was not run that way again.
- **Cost.** A starved observer waits longer for a frozen server. `--timeout` still ends each call to a replica by the clock.
- **Test.** `TestAnObserverThatStoodStillCallsNoReplicaUnreachable`.
