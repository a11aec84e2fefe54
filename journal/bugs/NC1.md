# NC1: a follower's fast clock dragged timestamps along while a voter was down

**Open: the fix below was undone,** as the last section says.

**Found by** a model acting as a tester, which changed the rate of a follower's clocks.

**How it showed.** At 8% for 50 s, timestamps led the date by 4 s, with no bound. Order was kept.

**Cause.** A leader that has just started lacks the time that passed since its last entry, so it takes a follower's kept time, up to the faster of two clocks that disagree. It did so for ever. A follower's monotonic clock then vouched for its own wall clock.

**Fix.** It takes another's kept time only until a majority of the clocks has once agreed.

What stays: if the fast machine leads, or the leader starts beside it alone, two clocks disagree and each is borne out by its own past. Nothing can tell which is right until the third voter is back, which then sets the time right.

**Test.** `TestAFollowerWhoseClocksRunFastDragsNoStampAlong`.

**Cost.** None was seen at first, but see the last section.

## When the leader is the one that dies

Another model acting as a tester showed it again, in 5 runs of 5, when a follower with a right clock took over. Only stamping noted that the clocks had agreed, and a follower stamps nothing unless it is asked for its status.
Each reading that is heard now notes it, at no cost. `TestAFollowerThatComesToLeadIsNotDraggedByAFastClock` shows it.

## A slow leader then lost time unnoticed

The same tester found that the fix had brought a wrong answer. With a voter down and the leader's clocks 8% slow, timestamps trailed by 4.8 s, and a feed from a time of day skipped a write with no error, in 3 runs of 3.
v0.8.0 took the follower's time there. The fix no longer did, and counted no doubt either once the clocks had agreed.

A slow leader beside a right follower looks exactly like a right leader beside a fast one, so one of the two must be followed or neither trusted. The leader now counts a doubt whenever the other clock is over a second ahead, and feeds from such times of day are [refused](OT1-feeds.md).

**Cost.** While a voter is down, a follower whose clock is over a second fast has those feeds refused too. And a slow leader's timestamps trail with no restart, so the manual's exception is wider than it was.
`TestALeaderWhoseClocksRunSlowDoubtsEachStampThatIsBehind` shows the fix.

## Undone

The two cases cannot be told apart, so the fix had only moved the error from one side to the other, and widened an exception. Timestamps that lead keep their order and skip nothing, and ones that trail have feeds from a time of day refused. So the old bug is the lesser, and the leader takes a follower's kept time again, as v0.8.0 did.
The exception is as it was. `TestALeaderWhoseClocksRunSlowLosesNoTime` replaces the tests above, and `go run ./test/known NC1` shows the bug.
