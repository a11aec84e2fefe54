# ZS8: a plain survey deleted the last copy of lost keys

**Found by** a model acting as tester, before any release had the bug.

**How it shows.** A taker dies just after a move, and a survey says that nothing has changed, though the giver has deleted its copy.

**Cause.** An attempt at the rest of [OW2](OW2.md) had raftstore delete removed copies before it answered.

**Fix.** That attempt was undone. The replicas now count such a copy as superseded, so it goes only with consent.

**Cost.** None.

**Test.** `TestARemovedCopyIsListedAndKept`, in examples/raftstore.
