# JC4. Two old disks of five proved each other's seals

- **Found by** a model acting as tester, with real processes.
- **How it showed.** Two voters were stopped together, copied and started again, while two others were away. Later the copies were put back while the fifth was down. The four served without an acknowledged report, and repeated an ID, in 4 runs of 4.
- **Cause.** Two seals could rest on each other. The argument had assumed that a witness was fenced when it answered, which memos and vouching had made untrue.
- **Fix.** [Only a running process, or the operator, speaks for a disk](../consensus/running-only.md). That page has the milder rules that were tried, and failed.
- **Cost.** Among five, a restart beside two dead voters takes a vouch.
- **Test.** `TestTwoOldMachinesOfFiveDoNotProveEachOther`, `TestScenes`.
