# FC1: a replaced subscriber's save gave `Canceled`

**Found by** the outside checker, once, [with `-long`](../checking/last-record-v8.md), in which a leader can freeze for 40 s. **It was the checker's own.**

**Cause.** Its gRPC subscriber gave each save 5 s, and tried again after `Unavailable` or `DeadlineExceeded`. But it ended those 5 s by cancelling the context, which gRPC reports as `Canceled`. So a save that went to a frozen leader was not tried again, and its error was judged. No server had said it.

**Fix.** The save has a deadline. The 5 s, the minute of tries, and what the answer must be are unchanged.

**Shown** by a new trial, in which the leader freezes for 9 s while 36 subscribers, 24 of them in Go, keep replacing themselves.

| The save's 5 s end by | Resumes | `Canceled` |
|---|---|---|
| Cancelling, as before (`-sabotage impatient`) | 521 | 5, the first of them over gRPC |
| A deadline | 514 | None, and every replaced subscriber was told that it was fenced |

The first run's log is gone, so that it was this save is an inference from the error's code.
