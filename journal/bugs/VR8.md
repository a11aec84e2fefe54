# VR8: after a reset, an owner with a counter and no position stayed out

**Found by** a model acting as a tester. It came with the fix of [ZC8](ZC8.md), and v0.6.0 let that owner in.

**How it showed.** A wrong report had used its ID, with a higher version and counter. After the reset, an old region amid its keys was reported twice. The owner was still out after 45 reports.

**Cause.** An earlier version of what a reset took needs a higher counter, or a position after its refusal. A store of v0.6.0 can give neither.

**Fix.** Like a sender with no counter ([WR3](WR3.md)), it gets in once the regions that it would replace have been silent for 30 s. The very report that the reset took still stays out.

**Cost.** It waits those 30 s, and needs a second reset if the old region goes on reporting. A late copy of an earlier wrong version, with no position, can replace an owner that has been silent for as long ([LE5](LE5.md)).

**Test.** `TestAnOwnerWithNoPositionReturnsOnceTheOldCopyFallsSilent`.
