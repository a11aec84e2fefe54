# What the fixes of v0.7.0 cost

Each bug's file has its cost in availability, formats and protocols. Several fixes touch the path of a heartbeat, a lookup or a change: [AN3](../bugs/AN3.md), [AN1](../bugs/AN1.md), [OT1](../bugs/OT1.md), [FR2](../bugs/FR2.md) and the [member file](../consensus/member-file.md).
They were timed together, not each by itself.

Each set ran on a 32-core virtual machine, alternating with 528707f1. Latencies are the worst window's p99, in milliseconds. A star marks a void run, whose simulator was over 2 ms late.

## `rated`, for 15 s

| Set | Build | Heartbeats | Lookups | Delivery | Resolved lag | CPU seconds of the whole run | A replica's peak, MiB |
|---|---|---|---|---|---|---|---|
| 1 | 528707f1 | 13.0\*, 20.5\*, 20.7\* | 6.9, 11.5, 11.3 | 95, 105, 100 | 214, 230, 230 | 499, 505, 508 | |
| 1 | e3d4fe7f | 20.5\*, 18.3\*, 13.4\* | 13.0, 10.0, 9.0 | 100, 98, 98 | 231, 228, 228 | 504, 536, 536 | |
| 2 | 528707f1 | 21.6\*, 17.7\*, 10.7 | 11.9, 9.9, 6.5 | 98, 98, 94 | 227, 229, 212 | 523, 483, 467 | 600 to 629 |
| 2 | 4f41b816 | 13.1\*, 10.4, 11.6 | 7.2, 6.4, 6.5 | 96, 94, 95 | 220, 216, 219 | 517, 513, 507 | 633 to 698 |
| 3 | 528707f1 | 70.7\*, 28.4\*, 14.5\* | 53.8, 16.6, 8.3 | 313, 154, 98 | 498, 285, 222 | 571, 509, 522 | 585 to 597 |
| 3 | 9916207b | 24.5\*, 44.0\*, 13.8\* | 13.1, 27.7, 8.1 | 103, 157, 99 | 233, 418, 227 | 555, 533, 540 | 641 to 668 |
| 4 | 528707f1 | 42.5\*, 16.0\*, 11.8\* | 24.8, 9.9, 7.3 | 352, 99, 96 | 420, 219, 219 | 561, 504, 493 | 584 to 601 |
| 4 | 9f7077da | 26.1\*, 13.9\*, 10.6 | 15.7, 8.0, 6.4 | 117, 101, 95 | 279, 230, 219 | 541, 550, 501 | 649 to 673 |
| 5 | 528707f1 | 18.1\*, 10.8, 10.1 | 8.5, 6.4, 6.2 | 159, 96, 98 | 266, 216, 218 | 524, 471, 449 | 591 to 604 |
| 5 | b9d4f8bd | 12.5\*, 11.6, 10.6\* | 6.7, 6.6, 6.3 | 115, 98, 95 | 283, 266, 264 | 516, 516, 487 | 609 to 641 |

The host was busy, so **these do not show that `rated` keeps its limits.** The new builds' median of CPU time is 4 to 10% higher, which is not traced.
In set 5 the resolved lag is about 50 ms longer. That fits the wait for a [giver's tick](../ownership/givers-tick.md), but was not traced either.

Longer runs of `rated-ticked`, all valid, are in [KF24](../bugs/KF24.md). There the new builds took about 2 to 3% more CPU time.

## `faults`, whole

| Build | Heartbeats | Lookups | Delivery | Resolved lag | CPU seconds | A replica's peak, MiB |
|---|---|---|---|---|---|---|
| 528707f1 | 9.5\*, 12.7, 6.9 | 15.1, 16.1, 13.2 | 120, 109, 108 | 8,847, 8,716, 8,978 | 4,953, 4,603, 4,572 | 687, 708, 685 |
| 4f41b816 | 39.7\*, 10.8, 10.3 | 45.1, 18.2, 22.8 | 119, 108, 111 | 8,716, 6,324, 8,454 | 5,128, 4,701, 4,992 | 843, 840, 847 |

Every run of both builds missed the lag's limit, in the window in which stores are killed and taken over. The new build also missed the lookups' in a valid run. Its 39.7 came with a sync of 137 ms.
Two earlier runs of 4f41b816, on another machine, were void with heartbeats at 401 and 232, and one of 528707f1 between them at 62. That did not repeat here.

**The memory is traced** to the backlogs of [XA1](../bugs/XA1.md). With a lighter load and heap profiles, a wipe or a rollback made no difference, which had been the guess.
When stores were killed, the watchers' backlogs held 46 MiB and had allocated 759 in half a minute, and the peak was 784 MiB against 617.
