# NF11: the report of a merge was dropped for its second half

**Found by** a model acting as a tester, on the programs of 20367f14.

**How it showed.** As [NF7](NF7.md), but the store had reported the first half of the keys before it reported them all.

**Cause.** That fix looked only at the claim to the first key.

**Fix.** It looks at all of them, which costs a walk through those claims. No report is dropped for keys that are not attached.

**Test.** `TestAnOldLeadersLastAnswerPassesNoStoreThatLeadsAgain`.
