# Three faults of the planner, and declined orders

| Fault | Change | Rejected |
|---|---|---|
| A store that kept crashing kept its copies: each return began its peers' time of lagging anew | Only the first return does | Never beginning anew: a store that is back just before `--silence` would have no time to catch up |
| A store full of history was not relieved: the map's sizes leave that out | Once a store is in its last tenth, it is evened out as if its capacity were what it holds plus ten times its room | Going by the room left at all times: stores that share a disk would differ by noise, and all look equally full |
| Regions that were all empty never merged: the limit is a share of the mean, which was 0 | The limit is at least one byte | |
| A declined order was given again in every plan, every 2 s | The same move waits 2 s, and twice as long each time, up to 5 minutes, or 30 s for a repair. Any change of stores or rules ends that | Putting such moves last, as before, which only kept them from using up the rate |

## Room for a copy

Copies that went to one store together were each checked alone against its room ([CM10](bugs/CM10.md)), and a region with no size could be ordered anywhere ([PR1](bugs/PR1.md)).
Only the giver knows what it will send, and only the replicas know what else is on its way. So the giver now reserves that many bytes in the order, through the log, or declines.
The room is held until the order has ended and the taker has reported twice. That costs one write for each copy, and a look at the pending orders.

Reserving at the taker would need no write, but each kind of store would have to build it. The planner still orders an unmeasured region by its estimate, which now costs a declined order and no disk,
so PR1's case, which wanted no such order, is gone. A store that reserves nothing, against the manual's rule, is as unprotected as before.
A copy that has arrived and been measured counts twice until its order ends, so a nearly full store can decline one that would fit. That move is tried again after its pause.
