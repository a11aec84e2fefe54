# What the fixes of v0.5.0 cost

Timed on a 32-core virtual machine that ran nothing else, alternating with 94ca7c1, three runs each. The workloads keep their map and heartbeat rate, and have half the
stores, routers and subscribers. Figures are the worst window's p99, in milliseconds. A run marked * was void: its simulator was over 2 ms late.

| Workload | Build | Heartbeats | Lookups | Delivery | Resolved lag |
|---|---|---|---|---|---|
| `rated`, 15 s | 94ca7c1 | 10.4, 9.0, 12.0 | 7.8, 7.2, 8.3 | 92, 90, 91 | 201, 201, 201 |
| | cd1850f | 11.3, 11.1, 10.2 | 7.8, 7.9, 7.5 | 92, 92, 92 | 204, 203, 202 |
| `routers`, 10 s | 94ca7c1 | 7.6*, 4.4, 4.9 | 11.3*, 9.2, 9.8 | | |
| | e21d400 | 4.7, 4.4, 4.4 | 9.6, 9.3, 9.4 | | |
| `takeover` | 94ca7c1 | 60.4*, 17.8, 19.3* | 45.3*, 17.7, 23.4* | 137*, 105, 108* | 6,193*, 6,160, 6,128* |
| | e21d400 | 16.9, 13.4, 31.5* | 22.3, 16.0, 55.0* | 6,062, 5,571, 7,537* | 12,911, 12,255, 14,221* |
| `takeover`, again | 94ca7c1 | 33.8*, 18.3, 21.4* | 23.9*, 17.4, 22.0* | 118*, 106, 112* | 6,160*, 6,160, 6,160* |
| | 0b0de8a | 28.4*, 23.3*, 23.9* | 42.0*, 32.6*, 40.2* | 381*, 234*, 247* | 12,517*, 11,665*, 12,321* |

`takeover` allows a lag of 8,000. It is missed because keys that two stores offer now wait for a report, and the workload delays reports by up to 8 s: see [TH1](bugs/TH1.md).
