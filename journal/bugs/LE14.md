# LE14: a second restore of one backup started below the first

**Found by** a model acting as a tester, on the programs of 94ca7c1.

**How it showed.** A store registered after a restore with its highest timestamp rounded up by 50 s. The same backup was restored again, and timestamps went back by 39 s.

**Cause.** A store's bound moves the counter, slack included, and the time floor allowed only for 10 s of clock error.

**Fix.** The usual floor is 70 s ahead: the clock's margin and the slack. Slack would still add up over three restores in a minute, so a bound that is 70 to 130 s ahead of the clock is refused as unavailable until the clock has come closer. It costs a minute more in which timestamps lead the clock and hardly move.

**Test.** `TestRestoresOfOneBackupRiseThoughAStoreRoundsUpItsBound`. Two older tests took the 10 s lead as given, and now follow the constant.

**What failed, and wrong guesses.** Ignoring a bound that lies within the slack looked simpler, but such a bound cannot be told from a clock that ran 40 s fast. Waiting alone, with the floor left at 10 s, would have kept stores out for up to 50 s after every quick restore.
