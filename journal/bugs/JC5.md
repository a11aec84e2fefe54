# JC5. A run without the memo left it good for the old folder

- **Found by** a model, with a search in the simulation, and then shown with real processes.
- **How it showed.** A replica ran once without its memo, as after a move, and went on by a true vouch or `--trust-disk`. Its old folder then returned beside the memo, and a write was lost, in 3 runs of 3.
- **Cause.** The voter that supported the old memo had been silent during that run.
- **Fix.** [Only a running process, or the operator, speaks for a disk](../consensus/running-only.md). That page has the milder rules that were tried, and failed.
- **Cost.** Among three, a crash beside a dead voter takes a vouch.
- **Test.** `TestTheMachineThatAReplicaLeftGainsNothingByTheOperatorsWordForTheNewOne`, `TestScenes`.
