# WS1: a survey deleted a live region that it had not listed as lost

**Found by** a model acting as tester, before any release had the bug.

**How it shows.** A plan outranks a former peer's copy, and waits for consent. Meanwhile a piece of those keys moves to that raftstore. It deletes the piece with the plan, and a confirmed write is gone.

**Cause.** Since the fixes for [CM5](CM5.md) and [ZS7](ZS7.md), a store in a survey took any keys that it had listed, even in a copy that the plan could outrank.

**Fix.** It takes them only as a voter, which is all that a majority needs. A store that is added is a learner first.

**Cost.** The move waits for the survey's end. The first case awaits the move, so it and its control no longer get past their set-up.

**Test.** `TestAFormerPeerJoinsNoRegionInASurvey`, in examples/raftstore.
