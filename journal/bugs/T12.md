# T12: tests that a short stall of the machine could fail

**Found by** a model that repeated the tests on a busy machine, and froze them now and then.

| Test | Cause | Fix |
|---|---|---|
| `TestAllOfferedWorkIsDoneAndReachesTheMapAndTheFeed`: 1.8 and 2.6% undone, against 1%, in 2 of 24 runs under `-race` | It halted the hosts at any moment. Work that is 100 ms overdue at a halt counts as not done, as it should, and three tasks are 2%. A trace showed those three in both failures, and in no pass | The tests of the store hosts end the load, wait until all that fell due has begun, and then halt. The limit and the workload are the same |
| `TestMessagesLeaveInOrderWhoeverFlushes`: a closed connection, in 3 runs that were frozen for over a second | It took one connection to last. The client had left it, probably through [PR11](PR11.md)'s probe: 22 more frozen runs that logged the reason all passed | A run whose connection is lost is made once more. A wrong order fails at once |

**Left.** While syncs took 0.4 s for a minute, the first test's transactions of three keys starved, with or without the fix. Presumably its moves, which wait for syncs, then keep most regions frozen.
