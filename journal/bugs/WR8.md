# WR8: a long reset holds up full reports of all keys

**Found by** a model acting as a tester, on the programs of 68288a38.

**How it shows.** During a reset of a million regions, a store 10 ms away could announce nothing for 5 s.

**Cause.** Under [the rule for resets](../after-a-reset.md), each step makes every full report on its way too old, whatever its keys.

**Open.** Asking again only for reports that touch an amnesty passed the case, but caused [WR10](WR10.md), and is undone. Left to try: one range around all that was ever reset, which never lapses. The known case shows it.
