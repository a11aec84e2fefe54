# JC2. A start with `--trust-disk` left the folder's seal good for a copy

- **Found by** a model acting as tester, with real processes.
- **How it showed.** Two sound disks were started once with the flag. Later one machine of three went back to a snapshot, started without the flag, and served the old map beside the third, in 5 runs of 5.
- **Cause.** The flag did not wait for the seal's witness, which later approved the copy.
- **Fix.** [Only a running process, or the operator, speaks for a disk](../consensus/running-only.md). That page has the milder rules that were tried, and failed.
- **Cost.** Among three, a restart beside a dead voter takes a vouch.
- **Test.** `TestAnOldMachineGainsNothingByAnEarlierTrustedStart`, `TestScenes`.
