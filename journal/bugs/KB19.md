# KB19: the simulator's last check of feeds hung on 600 machines

**Found by** a run on the fleet. [simulator-checks.md](../simulator/simulator-checks.md) has the deadlines that were added, and the cause that was inferred.

**Tried again** on one machine, with 120 store hosts and 24 load workers, at a load of up to 300. All the last checks took 13 s together, so **it was not reproduced**. Nor was it with 20 store hosts on three cores, after six kills of the leader. No fleet was at hand.

**By reading,** dialling a host and each read of its journal end after 30 s of silence, and name the host. Only the wait for the subscribers to stop has no limit of its own.
The coordinator's deadline covers it, and the check is then reported as skipped.

**Test.** `TestAFleetsJournalsAreAskedForTogether`, `TestASilentHostFailsTheCheck`, `TestACallToASilentWorkerEndsAndIsNamed`.
