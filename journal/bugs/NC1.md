# NC1: a planner with `--peers 3` over storenode kept its lease, and planned nothing

**Found by** a model acting as a tester, on the programs of 73591311. It came with the fix of [VR2](VR2.md).

**Cause.** Each plan was refused, and a running planner took that for an outage. Its standby never got a turn.

**Fix.** The refusal is deleted. As under a rule, such stores count one peer, and the flag's help says so.

**Cost.** None.

**Test.** `TestClaimsAreDrainedUnderARuleOfSeveralPeers`.
