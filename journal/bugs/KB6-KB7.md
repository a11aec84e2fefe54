# KB6, KB7: 20 ms was never shown on a fleet, or at ten times the load

**Found by** a model that read the recorded runs.

**How it showed.** On 660 shared virtual machines heartbeats took 36 ms or more, as did a program that only forwards and syncs them ([the runs](../requests/sending.md)).
`tenfold` took 1,171 ms on one machine, and left a third of its lookups unanswered ([the runs](../requests/event-loop.md)).

**Cause.** The fleet's own delay was above the limit. Applying is serial, and reaches about 1.5 million reports a second.

**Not fixed, and not tried.** Both are matters of speed, and v0.5.0 only fixes bugs. The README's limits state them.

**Test.** `quarry sim run` of `rated` on a fleet, and of `tenfold`. No test in CI asserts a speed.
