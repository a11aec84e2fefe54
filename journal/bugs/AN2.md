# AN2: a lookup's answer held up the reports on a gateway's link

**Found by** a model acting as tester.

**How it showed.** With one replica and one gateway, one client's lookups of regions with 4 KiB keys took the p99 of heartbeats to between 31 and 63 ms, from under 8 ms with no gateway.

**Cause.** A read counts as small by its request alone, so 257 bytes could draw 1 MiB on the connection that carried reports. Their answers came behind it, and the replica read no more of them until it had left.

**Fix.** A gateway keeps a second connection to each replica, for lookups and for the pings of clients that have written nothing. The replica takes it for a reader's, so no protocol changes.
A limit on an answer's length was not tried: clients of earlier releases would not know to ask the replica instead.

| Heartbeat p99 in ms, in alternate runs of the tester's case on four cores of a shared machine | Through the gateway | With none |
|---|---|---|
| Just before the change | 37, 39, 33 | 4.6, 6.6, 6.2 |
| With it | 12.5, 14.2, 13.0 | 7.6, 11.2, 6.4 |

**Cost.** One more connection and 20 pings a second, for each gateway and replica. Lookups and reports to one replica no longer share packets. In those runs the median heartbeat took 2.2 to 2.5 ms, against 1.1 to 1.9.
A replica that is crowded with readers may close the second connection as it would theirs, and its lookups are then asked again. If it alone goes silent, a store's lookups wait up to 10 s for the gateway to give it up.

**What is left.** Lookups take the first connection while there is no second: until the replica has answered on that, or if the gateway reaches the replica only at another address than the member's own.

**Test.** `TestAReportIsAnsweredInTheMiddleOfALookupsAnswer`.
