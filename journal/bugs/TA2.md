# TA2: a forced recovery did not allow for a leader's clock that was ahead

**Found by** a model acting as a tester, on the programs of 94ca7c1.

**How it showed.** The lost leader's clock ran 30 s fast, and after `force-recover` timestamps went back by 19 s.

**Cause.** The floors came from the new leader's clock alone. `restore` and `recover` add the lead that a file's date shows.

**Fix.** The usual floor is now 70 s ahead. Each replica also notes how far ahead of its clock entries were stamped, and the opening entry adds that. It costs a follower
one reading of the clock for each entry. A survivor that has restarted sees only the lead that is left, so past 70 s the rest falls to the bounds that running stores give when they resume.

**Test.** `TestAnOpeningAllowsForTheLostLeadersClock`.

**What failed, and wrong guesses.** The dates of a running replica's files say nothing, since recovery itself writes to them.
