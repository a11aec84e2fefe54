# JX5, JP2: the sink never left a silent PostgreSQL

**Found by** two models acting as testers, on the programs of 53a99d6f.

**How it showed.** With the primary frozen and a standby promoted, or behind a relay that passed nothing, it waited for good and logged nothing.

**Cause.** No request had a time limit, and a plain one would have ended long merges.

**Fix.** A request ends after 30 s unless a second connection finds the session at work, or its `COPY` further on. Each such end doubles the next wait, until a commit succeeds. See [the decision](../subscriptions/table-proofs.md).

**Cost.** A short connection every 10 s during a long request.

**Test.** The frozen cell of `TestThirdPartyATableThroughEveryEvent`, and `TestThirdPartyTableAsksWhetherALongMergeIsStillAtWork`.

**What failed.** The session was first known by its start in `pg_stat_activity`, which a role that is set at login cannot read.
