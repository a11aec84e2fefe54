# VF5: a sink that its webhook turned away ended the healthy one

**Found by** a model acting as a tester, on the programs of cdbbc799. It is [ZF2](ZF2.md) by other roads.

**Cause.** 407, 421 and 426 say nothing of a request's lines, and were missing from the list of such answers.

**Fix.** They are in it. A webhook that never answers still admits a sink, for ZF2's reason.

**Cost.** None.

**Test.** `TestAWebhookTurnsASinkAwayBeforeItTakesOver`.
