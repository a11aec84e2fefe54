# Three faults of the planner, and declined orders

| Fault | Change | Rejected |
|---|---|---|
| A store that kept crashing kept its copies: each return began its peers' time of lagging anew | Only the first return does | Never beginning anew: a store that is back just before `--silence` would have no time to catch up |
| A store full of history was not relieved: the map's sizes leave that out | Once a store is in its last tenth, it is evened out as if its capacity were what it holds plus ten times its room | Going by the room left at all times: stores that share a disk would differ by noise, and all look equally full |
| Regions that were all empty never merged: the limit is a share of the mean, which was 0 | The limit is at least one byte | |
| A declined order was given again in every plan, every 2 s | The same move waits 2 s, and twice as long each time, up to 5 minutes, or 30 s for a repair. Any change of stores or rules ends that | Putting such moves last, as before, which only kept them from using up the rate |
