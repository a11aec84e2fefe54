# GA6, GA9: two faults that the last fixes of sinks brought

**Found by** a model acting as a tester. **Both are open,** and neither loses a change. `go run ./test/known GA6 GA9` shows them.

| ID | Cause | To try |
|---|---|---|
| GA6 | [JU1](JU1.md)'s count of the range leaves the session with PostgreSQL idle, and each retry counts again | Keep the count across retries |
| GA9 | A [refusal](GA2-GA4.md) lowers the note of a part that was sound, so the lowest `--after` sends that part its changes again | The note has been changed four times, each with a new fault. It needs another rule, not a fifth change |

The fixes stay, since what they ended lost changes silently.
