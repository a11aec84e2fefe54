# One quota of memory: why it was not built

**The question.** Twelve files bound memory, in about 1,300 lines. Would one type, which either waits or evicts, save 400 of them?

**No.** The two general rules are already written once each. What is left is each user's choice of who goes next or who gives way, and that is most of its lines. This is by reading: nothing was merged or timed.

| Bound | When it is full | Why it does not merge |
|---|---|---|
| `budget.Room` | Callers wait in order, within nested shares | It is the rule for waiting. Readers' long requests, long commands and the senders' shares of batches all use it |
| `budget.Pool` | The connection that holds most is closed | It is the rule for evicting |
| `budget/memory.go`, `port/calls.go`, `framedserver/intake.go` | | They only charge those two, or the budget's own accounts |
| A `budget.Client`'s open calls | The worst of a sample of 16 is closed, weighted by whether it also floods. Stores are spared | It shares a lock with the queues that give the weights. `Pool` looks at every holder, which is too slow for thousands that are closed and come back |
| `framedserver/room.go` | Batches wait in order, but a short one may pass on half of a reserve | A semaphore cannot let a waiter pass once the reserve comes free |
| `framedserver/backlog.go` | The write is refused | It is two counters |
| `capture/pool.go` | Turns go to the oldest and the quickest alternately, and slow frames are asked for again | It shares only the reserve's rule with `framedserver/room.go`: one line in each |
| `reading/backlogs.go` | The watcher goes on without a backlog, and keeps its place in the queue | Nobody waits, and the size is known only after encoding |
| The feed server's cache and pins | What is dropped is read again | They keep contents, where the others only count |
| `accept.Lobby` | The heavy and then the oldest are closed | It counts descriptors too, and is in the SDK, which cannot import the servers' packages |

A common type would keep a total and a list of waiters, which is about 20 lines of each. It would need a hook for the order, one for the victim and one for the reserve, and each user would have to follow its lock.
