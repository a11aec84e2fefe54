# XA1: a slow watcher that was behind never caught up

**Found by** a model acting as a tester, in the fix of [AN3](AN3.md).

**How it showed.** A Go watcher whose `apply` took 2 s resumed after 12 s, while 1,000 regions changed 10,000 times a second. In 40 s it got no new position, no Clear and no error.

**Cause.** A replica named a new position only when all that the watcher lacked fitted one response. If more than that changed for each response taken, it never did. The Go client made that likely, since it did not merge one part of a state into another.

**Fix.** After a round that does not end in a whole state, the replica encodes everything that the watcher lacks at one position, and sends that backlog a page at a time. Its last page raises the position, however the map has changed meanwhile. The Go client merges parts into any waiting update that has no new position.

**Rejected.** Changing only the client: a watcher on a slow link would still starve. Keeping a frozen state: see AN3. Sending Clear: the whole map ends in the same chase.

**Cost.** Up to 64 MiB of pages on a replica, for all watchers together. A backlog pins one state while it is encoded, and one is encoded at a time. A watcher that takes no page for a minute can lose its backlog, and then begins another. Watchers that keep up do as before.

**Not covered.** A watcher whose backlog finds no room goes on with ordinary rounds, and tries again after each. If over 64 MiB of regions change during every round, it gets their changes, but no new position until that eases or it falls out of the log and is told to clear.

**Tests.** `TestAWatcherThatIsSlowerThanTheChangesStillGetsWholeStates`, `TestThePartsOfAStateAreMergedWhileApplyIsBusy`.

## Those that had room kept it

A watcher that finished its backlog took the room again at once, so others never got a position. Now the one that has gone longest without a position claims what it needs, and the rest get only what is left over.
`TestSlowWatchersTakeTurnsAtTheRoomForBacklogs` shows it. [ZC9](ZC9.md) replaced that claim with a queue.

What was left is a watcher for which over 64 MiB change in every round. A whole state for it needs that much kept somewhere, so any bound on memory is such a threshold.

## A watch that cannot catch up says so

That watcher got changes and no position for good, so a Go program saw nothing at all, which broke P12. A retryable refusal had been rejected, since it would resume and get the same changes again.

**Fix.** A watcher that lacks too much is measured each time that it has been sent about that much. If it twice in a row has not gained a tenth, the watch ends with `ErrExpired`, which is not retried. Watches of changes only go on, since they apply what comes.

**Cost.** Such a watch ends, where it might have caught up once the changes eased.

**Tests.** `TestAWatchThatCannotReachAWholeStateSaysSo` and `TestAWatcherThatGainsOrMeetsOneBurstIsNotEnded`. The known case asked for a position, which no bounded memory can give. On real processes it now gets the error.
