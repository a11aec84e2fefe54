# KN2. The machine that a replica had left was believed

- **Found by** a model reading the project's records. v0.8.0 listed it as an exception.
- **How it showed.** A replica moved, and its old folder was started on the old machine before a reboot. Writes were lost if it had been vouched for elsewhere, or if two replicas did so.
- **Cause.** A memo outlasts its process, and nothing on the new machine could cancel it.
- **Fix.** [Only a running process, or the operator, speaks for a disk](../consensus/running-only.md). That page has the milder rules that were tried, and failed.
- **Cost.** As for [JC5](JC5.md). The exception is gone.
- **Test.** `TestTheMachineThatAReplicaLeftGainsNothingByTheOperatorsWordForTheNewOne`, `TestScenes`.
