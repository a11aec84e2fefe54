# OT1. One slow clock of three set timestamps back by each outage

- **Found by** a model acting as tester, with real processes.
- **How it showed.** One member's clock was a minute slow, and another was down. The third restarted after 15 s, and timestamps stayed 16 s behind. A watch from the true time then skipped writes.
- **Cause.** The restarted replica took the stamp of a replayed entry for the present, and only a majority of clocks could move it on. The other, which had kept the right time, followed it back, as it did any entry that committed late.
- **Fix.** Pings carry the time that each voter has kept. A stamp rises to the latest, but no further than a majority of the clocks allows. That alone did not pass the case, so an entry now sets the time back only if its stamp is before the previous one.
- **Cost.** One more field in a ping, and a loop over the voters and one more lock for each entry on the leader. If every running voter restarts, a slow clock cannot be told from a fast one, and the time is still lost until a majority of clocks agrees.
- **Test.** `TestAnOutageBesideAWrongClockLosesNoTime`.

## What no rule can tell apart

Voter 3 is down, 1 and 2 have restarted, and the last entry is from 12:00:00. Their clocks say 12:00:10 and 12:01:00. In one history the first is slow, and the outage took a minute. In the other the second is fast, and it took 10 s.
Timestamps never come back, so only the earlier time is safe. Even a clock that is behind the last entry does not prove itself wrong: a ping that was held up looks the same, and the other clock may be years fast.
Refusing timestamps until a majority of clocks agrees would stop every store for one wrong clock, though their order is never at risk. `go run ./test/known OT1` shows the lag.
