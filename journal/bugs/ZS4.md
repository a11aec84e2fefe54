# ZS4: two former peers hid lost keys

**Found by** a model acting as a tester, on the programs of 8b670f5b. It is [OW2](OW2.md) by another road.

**How it showed.** Two peers were replaced one after the other while they were down. After the loss of all the later ones, a survey listed nothing, and nobody served the keys.

**Cause.** The earlier copy counted the later as a vote for itself.

**Fix.** Only a copy at the same epoch or an earlier one counts as a vote.

**Cost.** None.

**Test.** `TestFormerPeersAreSupersededUnlessTheyCanElect`.
