# JX8, JP5: a quiet sink kept the database from being frozen

**Found by** two models acting as testers, on the programs of 53a99d6f.

**How it showed.** `VACUUM FREEZE` left the database as old as the sink's temporary tables.

**Cause.** No vacuum reaches those, and they were truncated only after they had had rows.

**Fix.** A commit also truncates an empty one that is 10,000 transactions old.

**Cost.** None that could be measured.

**Test.** `TestThirdPartyQuietTableLetsTheDatabaseBeFrozen`.
