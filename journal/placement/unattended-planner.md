# Three faults of the planner, and declined orders

| Fault | Change | Rejected |
|---|---|---|
| A store that kept crashing kept its copies: each return began its peers' time of lagging anew | Only the first return does | Never beginning anew: a store that is back just before `--silence` would have no time to catch up |
| A store full of history was not relieved: the map's sizes leave that out | Once a store is in its last tenth, it is evened out as if its capacity were what it holds plus ten times its room | Going by the room left at all times: stores that share a disk would differ by noise, and all look equally full |
| Regions that were all empty never merged: the limit is a share of the mean, which was 0 | The limit is at least one byte | |
| A declined order was given again in every plan, every 2 s | The same move waits 2 s, and twice as long each time, up to 5 minutes, or 30 s for a repair. Any change of stores or rules ends that | Putting such moves last, as before, which only kept them from using up the rate |

## Room for a copy

Copies that went to one store together were each checked alone against its room ([CM10](../bugs/CM10.md)), and a region with no size could be ordered anywhere ([PR1](../bugs/PR1.md)).
Only the giver knows what it will send, and only the replicas know what else is on its way. So the giver now reserves that many bytes in the order, through the log, or declines.
The room is held until the order has ended and the taker has reported twice. That costs one write for each copy, and a look at the pending orders.

Reserving at the taker would need no write, but each kind of store would have to build it. The planner still orders an unmeasured region by its estimate, which now costs a declined order and no disk,
so PR1's case, which wanted no such order, is gone. A store that reserves nothing, against the manual's rule, is as unprotected as before.
A copy that has arrived and been measured counts twice until its order ends, so a nearly full store can decline one that would fit. That move is tried again after its pause.

## The number of peers

Without a rule a planner inferred the number, and so could drop no peer ([KC33](../bugs/KC33.md), [TD10](../bugs/TD10.md)). Its `--peers` and `--spread` were unknown to the replicas, which accepted drains that it then held up ([XA3](../bugs/XA3.md)).
It now saves them as a rule before it plans. Without flags it saves the number that the map makes evident.

| Question | Choice | Rejected |
|---|---|---|
| Which rule | `+default`, which is wider than any other, even one for all keys | An ordinary rule: the operator's own for all keys would be refused beside it, and a planner would save it again as soon as it was dropped. The manual's `default`: a planner could overwrite a 5 that was saved a moment before |
| Its name | It sorts first | `cluster-default`, which was tried: a planner of v0.7.0 that had yet to be upgraded would have put it above a rule named `all`, and dropped copies |
| What is evident | The map is whole and confirmed. Over half of the regions at rest have one odd number from three up, and none has two more. Above three, none has fewer | Any most common number: a map that is still being reported may lack the regions of five, and four is what unfinished moves leave ([TV3](../bugs/TD10.md)) |
| When flags are saved | Once, when the planner starts | In every plan: two planners with different flags would each void the other's orders |
| During an upgrade | Nothing is saved before version 8, and plans are as before | An earlier leader would not let the rule yield |

**The inference is not gone.** It still holds where no number is evident, or no planner has run, and there it only adds copies. Deleting it would stop those repairs, and status would miss regions that lack copies.
**A fourth peer that was added by hand, with no rule, is now dropped.** Nothing tells it from one that a move left. The changelog says to save a rule first.
