# CO10: SIGHUP killed a replica while it read its folder

**Found by** a model acting as a tester, on the programs of 94ca7c1.

**How it showed.** A reload during a start ended the replica, and spent its seal.

**Cause.** The signal was ignored only once the server had been opened.

**Fix.** It is ignored as soon as the command line has been read.

**Test.** `TestAServerThatIsStartingOutlivesAHangUp`, which holds the start at a named pipe, so it is no race.
