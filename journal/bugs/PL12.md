# PL12: after a give-up, the planner cut every region to one copy

**Found by** a model acting as a tester, on the programs of 94ca7c1.

**How it showed.** Two of 20 regions were made anew with one peer while the other 18 had repairs pending. All 20 ended with one.

**Cause.** The number of peers was that of most regions *without an order*, and the lower of a tie. Each region that was cut added to that majority.

**Fix.** Regions with orders count as they will end, and the higher of a tie wins. A number that is only inferred never drops a peer: such a region is listed, and waits for `--peers`. So an extra peer that a cancelled order left now stays by default. No merge moves a region to fewer peers.

**Test.** `TestAnInferredNumberOfPeersTakesNoneAway`.
