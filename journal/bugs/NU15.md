# NU15: a destination that a program set on an answer was dropped

**Found by** a model acting as a tester, on the fix of [NU12](NU1-NU9.md).

**How it showed.** A Go program that followed v0.8.0's comments set its `Destination` on what its resume had returned, and saved that. From its second start it counted as a stranger.

**Cause.** The SDK dropped any destination that an answer had only told of, and could not see that the caller had set the same number.

**Fix.** It drops only one that has a `Format`. Every sink of this release gives one, and no program of v0.8.0 can.

**Cost.** A subscriber that saves an answer as it came still passes for a sink of v0.8.0, as it did then. A new program that has a format sets both on a `Renewal`.

**Test.** `TestADestinationThatIsSetOnAnAnswerIsKept`.
