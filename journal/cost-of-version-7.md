# What the fixes of v0.7.0 cost

Each bug's file has its cost in availability, formats and protocols. Several fixes touch the path of a heartbeat, a lookup or a change: [AN3](bugs/AN3.md), [AN1](bugs/AN1.md), [OT1](bugs/OT1.md), [FR2](bugs/FR2.md) and the [member file](member-file.md).
They were timed together, not each by itself.

`bench/run "rated --duration 15"` ran on a 32-core virtual machine, alternating with 528707f1. Figures are the worst window's p99, in milliseconds.

| Build | Heartbeats | Lookups | Delivery | Resolved lag | CPU seconds of the whole run |
|---|---|---|---|---|---|
| 528707f1 | 13.0, 20.5, 20.7 | 6.9, 11.5, 11.3 | 95, 105, 100 | 214, 230, 230 | 499, 505, 508 |
| e3d4fe7f | 20.5, 18.3, 13.4 | 13.0, 10.0, 9.0 | 100, 98, 98 | 231, 228, 228 | 504, 536, 536 |

**All six runs were void:** the host was busy, and the simulator 2.1 to 4.4 ms late. They do not show that `rated` keeps its limits. The new build's median of CPU time is 6% higher, which was not traced.
