# VF11: on a narrow link, `Scan` gave up on a page that is arriving

**Found by** a model acting as a tester.

**How it shows.** At 64 KB/s a page needs 6 s. After 10 s there is no region, and the replica "has stopped answering".

**Cause.** Only whole answers count as signs of life. The ping behind the page runs out after 5 s, and the call can also be moved to another replica.

**What failed first.** Counting from the last bytes received, since answers to pings then pass for progress.

**Fix.** A connection notes when more of an unfinished answer comes. For 2 s after that it is not given up, and its scans and large lookups are neither moved nor timed out. The caller's own deadline still holds.

**Cost.** A page that has begun to arrive from a replica on a narrow link is waited for, though another replica would be quicker. A tester, which is a model, cut one follower to 4 KB/s in mid-page, and `quarry scan --timeout 15s` had not finished after 45 s. v0.8.0 did not finish that scan either. Letting such a call move once, if the client prefers another replica, changed nothing in one run and was not kept.

**Test.** `TestAScanWaitsForAPageThatIsArriving`.
