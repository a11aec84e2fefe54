# KN15: a replica that died after a commit left no audit line

**Found by** a model acting as a tester, with the unchanged programs of v0.8.0.

**How it showed.** The leader died while a subscription was being dropped, and the caller gave up. It was gone, and no replica had a line.

**Cause.** The line was written only when the call ended.

**Fix.** An administrative call has a line with `outcome=begun` before it can take effect, and another when it ends.

**Test.** `TestACallHasALineBeforeItCanTakeEffect`.

**Cost.** Two lines for each call. A line is as durable as the log's destination, and a request to join still has only its last.

**Not chosen.** Putting the caller in the entry, and logging on every replica. Changes of members and backups are no entries, and each restart would repeat the lines.
