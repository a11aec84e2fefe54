# VR2. A rule of three peers stopped every drain of `storenode` stores

- **Found by** a model acting as tester, with real processes.
- **How it showed.** Each region had an order declined every 2 s, and nothing moved.
- **Cause.** That of [VR1](VR1.md).
- **Fix.** Where stores keep claims, the planner and the check of a drain count one peer, whatever a rule asks for.
- **Cost.** There, a planner refuses `--peers` above 1.
- **Test.** `TestClaimsAreDrainedUnderARuleOfSeveralPeers`.
