# KN3. Two old disks of four lost writes if a third voter was slow

- **Found by** a model reading the project's records. v0.8.0 listed it as an exception.
- **How it showed.** Two voters were put back, and the only other holder of the last writes was silent for 0.3 s. In the simulation 149 stories of 300 lost a write.
- **Cause.** Any three whole disks of four completed a round, though none was known to be current.
- **Fix.** [Only a running process, or the operator, speaks for a disk](../consensus/running-only.md). That page has the milder rules that were tried, and failed.
- **Cost.** After a power cut that loses one of four, the rest take two vouches.
- **Test.** `TestTwoOldMachinesOfFourWaitForTheSilentOne`, `TestScenes`.
