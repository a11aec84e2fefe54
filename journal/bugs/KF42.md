# KF42: `TestGatewayFeeds` failed when starved

**Found by** runs of CI beside load.

**How it showed.** Under `-race`, on two cores beside six spinning processes, it failed 2 of 4: once for too few writes, and once for a feed that was not resolved. No check of safety failed.

**Causes.** Each write was timed, and the store hosts were profiled. All three causes are in the test and its simulated stores.

| Cause | Fix |
|---|---|
| A write took about 500 ms, and its answer was dropped at 400. Longer tries began only 5 s into each wait, so the run took minutes | A writer moves on after 400 ms, as it first did, but the try stays open. A late answer counts, and its timestamp is checked |
| Each move adds a region's whole history to a host again, and every read of recent history walked through all those copies. So the longer the run, the slower the hosts: after 100 s a put took 3 to 5 s | A read stops where the list has nothing newer |
| A wandering subscriber left each server within 3.2 s, and began its history again | Once faults and writers have stopped, it leaves only a server that has taken it further |

| Form, on two cores beside eight spinning processes | Passed | Seconds |
|---|---|---|
| The first two fixes | 7 of 8 | 45 to 83 |
| All three | 8 of 8 | 55 to 84 |

**The third change is undone.** A second reader showed that it eased the test: with it, a planted wait of 3.5 s in every gRPC Subscribe went unnoticed. So the test can still fail when starved.

**Cost.** A simulated store keeps 8 more bytes for each recent version.

**Left.** The stores' own load does not wait for the machine. On one core beside three spinning processes the earlier form failed at its second fault, and this one was not tried there.
