# Status called a replica slow just after it was added

**Found by** a model that repeated the steps of [TE8](TE8.md).

**How it showed.** Right after `member add`, `quarry status` said "slow to answer reads": in 9 of 48 runs, 8 of them with `--learner`.

**Cause.** `serving` comes from a read that the call makes itself. `stuck` came from a probe that runs every 50 ms, and holds from a start, or any outage, until one succeeds.

**Fix.** If a replica serves and counts as stuck, the call probes again, for up to 0.25 s. No run of 48 shows it now. Only such a call can take longer.

**Test.** `TestAReplicaThatHasJustBegunToServeIsNotCalledStuck`.
