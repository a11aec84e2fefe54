# The parts of a simulated store host

## The problem

`storehost.Host` had 149 methods, and its state was in sub-structs that any of them could reach. The
calls went round in circles: a move ended by retrying tasks, a task began moves, a transaction retried
its task, and a feed asked which regions were leaving.

## The choice

The host is now a stack of parts, listed in the package comment, and each is given only parts below it.
`Host` wires them and has the public API and the event loop: 20 methods. No part has more.

- **The circles were cut with callbacks.** A move or a transaction calls back when it ends, and knows
  nothing of tasks. The executor keeps the tasks that wait for a move in a table of its own.
- **One lock stayed.** A handover changes the table, the feed, the open writes and the disk batch in
  one step. A lock for each part would have changed behaviour, and was not tried.
- **One package stayed.** Packages would enforce the order, but would export nearly every name.

Writing down the order showed one hazard: the port was served just before interrupted handovers were
resumed, so a forwarded task could have met a frozen region with no handover. It is now served last.

## Speed

Cores used by the store hosts, on a 32-core machine that was busy with other work:

| Load | Before | After |
|---|---|---|
| 200,000 heartbeats a second from 500,000 regions, 15 s, alternately | 0.77, 0.82, 0.81 | 0.79, 0.82, 0.82 |
| 50,000 a second with splits, merges, moves, writes, feeds and four faults, 30 s, side by side | 1.16 | 1.17 |

The last two runs held every check, but both were void: the simulator was 10.2 and 9.0 ms late at p99.

## Bounds on work in flight

After a pause of the leader for 3 s, 4,000 transactions of five keys a second took 21 s to drain, and only half were done. Every group that had
waited began at once, so all ran out of their half second at the participants, and were tried again up to 40 times. Handovers had no bound either. Each made two calls
of its own, rewrote all receipts, and walked every unsettled handover twice.

A longer timeout would only move the rate at which this happens. Now a group takes room for its keys first, and its time starts then. Handovers wait
in a queue past 1,024, and those for one host share a call, so a backlog makes each cheaper.

One run each, on six cores that held the whole cluster:

| | Before | After |
|---|---|---|
| That pause: drain, s; resolved lag p99, ms | 21.1; 3,703 | 0.08; 119 |
| 10,000 moves a second on four hosts, beside a takeover of a third of the stores: moves done; drain, s | 87%; 3.7 | All; 1.0 |

The six cores were full in both runs of the moves, and the stores were 10 and 4.4 ms late.
