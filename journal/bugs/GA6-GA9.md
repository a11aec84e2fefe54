# GA6, GA9: two faults that earlier fixes of sinks brought

**Found by** a model acting as a tester. Neither lost a change.

| | How it showed | Cause | Fix |
|---|---|---|---|
| GA6 | A sink never started on a table of v0.8.0, if PostgreSQL ended idle sessions sooner than the range could be read | [JU1](JU1.md)'s count left the session idle, and each retry counted again | The count is kept with its timestamp |
| GA9 | After a refusal, its own advice sent a sound part its changes again | [The refusal](GA2-GA4.md) lowered that part's note | [Sealed notes](../subscriptions/sealed-notes.md): that folder is not refused, and no refusal writes |

Keeping the session busy was not built: it needs a timer, and a pooler or firewall may have another limit.

**Cost.** GA6 still logs one lost connection.

**Tests.** `TestThirdPartyTableCountsTheRangeOnlyOnce`, and for GA9 `TestAFolderGetsNothingAgainAfterARestore` and the model's "a sound folder is refused".
