# Three ways in which a feed lost changes in silence

Each took two ordinary things that no test combined, and each was reproduced on 5e95b76 with real
processes. Only the chosen designs were built; the others were rejected by argument.

## History that an earlier owner discarded

A store returned `ErrExpired` for what it had discarded itself. After a move to a store that had not
trimmed yet, a slow subscriber got 506 of 1,000 changes and then a resolved timestamp. So it went with
contents, a move there and back, a merge, a trim during a read, and changes that were never captured.
The simulator's hosts told each other how far they had trimmed, which nothing asked of real stores.

| Option | Verdict |
|---|---|
| Carry the discarded point in `Handover` | Exact, but nodes encode that themselves and make their own after a restart, so unchanged ones stay wrong |
| Compare with the retention point that a feed server reads each second | A store can read a later point, trim and hand over within that second |
| Trust the store that last spoke for the keys | Wrong after a move there and back that the feed server did not see |
| Trust it if every other store's stream was unbroken meanwhile | Sound, but any second dead store voids it, and it needs state for each range |
| **Read the point after each answer, and use nothing from before it** | Chosen. It rests only on the promise that stores keep what follows the point |

Answers that wait together share one reading, so a feed server has at most two in flight.

The price: a subscriber that has fallen behind the point expires even if no store has discarded anything
yet. That includes one whose store was down for longer than `--max-wait`, and that missed nothing. A feed
server that cannot reach the replicas attaches no keys until it can.

### After a restore

A restore takes the point back to the backup's, and how far the lost cluster had moved it cannot be known: its window may have been cut to a
second, and any subscription dropped. This was first left open, and a restore and then a move lost 3,229 of 57,118 changes with no error.

| Option | Verdict |
|---|---|
| Doubt only what is older than the restore less the window | Wrong if the window was shortened after the backup |
| Trust a subscriber that brings its own timestamp | Its subscription may have expired since, and the restored state is the same either way |
| Trust regions that have not changed hands since the backup | Every store restarts after a restore, so every term rises, and a leadership that went away and came back cannot be told from that |
| Raise the retention point to the restore | Safe, but stores then discard what an operator could have saved |
| **Doubt all before the restore, in feeds only, until someone who knows vouches** | Chosen. Either all stores say that they pass on what was discarded, or an administrator names the lost point |

The price: with stores that do not say so, even a subscriber that was up to date needs the administrator's word.

## A replaced store

Fencing waited for a change of address, because a second client at the same address might be a tool
that changes labels. The two make the same call.

| Option | Verdict |
|---|---|
| Always fence | A tool that sets a label stops the store |
| Wait out the lease, as for a new address | Each restart takes up to 3 s longer, and a floating address already leads feed servers to the new process, whose ticks pass the old one's writes |
| Fence when the newer session first takes a timestamp | Safe for feeds, since nothing ticks or commits without one, and tools take none. But the old process still commits after the new one has registered |
| **That, and at once if the registration repeats the store's own record** | Chosen. Such a call changes no label, so it is not a tool's |

Version 1 kept no sessions, and its logs must replay as they did. A session in a request for timestamps
names no store, so the replicas could only guess, by fencing unknown sessions that fall silent, and would
stop healthy stores. The client therefore remembers which registrations were not kept, and confirms them
before it uses the first timestamp from version 3. A store built on an older client must restart once.

### One rule

That left three holes. A fenced session was unfenced by registering any store. A tool's `Subscribe` took a timestamp with its session. And a
process without a session was trusted, though nothing could stop it. Cluster version 4 has one rule: the owner is the last session to register and then
take a timestamp, all before it are fenced for good, and feed servers follow only stores with an owner.

Making every registration a takeover would be simpler still, but tools written for version 3 change labels with that call, and would stop
healthy stores. They keep working, and new ones have `SetStoreLabels`. Refusing registrations without a session would have stopped stores
that serve no feed. The list of fenced sessions is bounded, so a store in a crash loop could flush it: once it is full, a session that no store lists is refused too.
From version 5 on, one that a store still lists is never dropped, and a client says whether it has registered before, so that the same rule covers registrations.

A tool that registers a record from the list of stores gives itself away by the record's position. Its timestamps are refused while the owner is live. Refusing them
to every newcomer with other labels would have kept a real successor from fencing a live process.

## Timestamps after a restore

The floor allowed for a fast leader by comparing its clock with the backup file's date, which a copy
resets. A wrong date also raised the floor without limit. The backup now ends with the clock of the
machine that asked for it, after the snapshot, where earlier releases do not read. Dropping the date
altogether was a mistake: a file server's date still shows the lead when that machine is as fast as the
leader. So it counts too, if it is within a day of the recorded clock.

No file shows a clock that went wrong after the backup, or one that was as fast as the backup's machine.
Only stores know then, so they may say what they have used. That moves counters that never come back, so
one store can move them at most an hour ahead of the clock.

Passing every store's bound was a wrong guess. A store rounds its bound up by a few seconds, from timestamps that the last store has just
pushed, so 60 restarts put the cluster 5 minutes ahead, and past the floors of the next restore. But a cluster knows when it may have forgotten
something. It now passes a store's bound once, and only just after a restore or if no rounding explains it. Waiting for the clock to reach
the bound was rejected, since timestamps that are hours ahead hardly move.

A feed that started after a timestamp yet to be reached dropped every change until then. Waiting for
it would drop the same changes, so it is refused. A server asks for a timestamp only if the start is past
the one that it read within the last second.

Refusing every such start was a wrong guess: it failed each simulator run, whose subscribers connect a second
before the time that they start from, and would fail `--after 0s` on any machine a little ahead of the leader. So a
start may be 2 s ahead of the server's clock. The allowance is not counted from the newest timestamp, which
barely moves after a restore, so that 2 s of timestamps could hide much more time.
