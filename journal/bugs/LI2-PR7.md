# LI2, PR7: a server stopped, or died, with the reader of its log

**Found by** a model acting as a tester, on the programs of 94ca7c1.

**How it showed.** With the pipe full, a leader applied nothing and stayed leader, and a feed server never dialled a store again. With the pipe closed, all three replicas died at one merge.

**Cause.** Logging was a blocking write, on whichever goroutine had something to say. Go ends a program that writes to a broken standard error.

**Fix.** A server's standard error is a bounded queue with a goroutine of its own, and SIGPIPE is ignored. A crash can lose the lines that were waiting.

**Test.** `TestAServerGoesOnWhenItsLogIsNotRead`, `TestAServerOutlivesTheReaderOfItsLog`.

**Any other cause.** A leader that has applied nothing of what is committed for 5 s, as long as it bears a hung disk, now hands over. It cannot know whether the others apply,
so it takes the voters in turn. It does not step down or stay out of elections: after a whole restart all may be loading a snapshot for that long, and one must lead.
`TestALeaderThatAppliesNothingGivesWayToOneThatDoes` shows it in the simulation. No other cause is known that could show it on real processes.
