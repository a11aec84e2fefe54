# PR10: subscriptions stormed a feed server that was down

**Found by** a model acting as a tester, on the programs of 94ca7c1.

**How it showed.** One client with 1,000 subscriptions dialled it 550 to 720 times a second.

**Cause.** Each subscription had its own backoff, and the connection that they share had none.

**Fix.** A connection that fails at once is kept for 25 ms, and fails all who asked meanwhile. So a refused dial is known that much later.

**Test.** `TestAServerThatHangsUpIsDialledNoFasterForBeingAskedFor`.
