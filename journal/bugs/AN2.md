# AN2: a lookup's answer holds up the reports on a gateway's link

**Found by** a model acting as tester.

**How it shows.** With one replica and one gateway, one client's lookups of regions with 4 KiB keys took the p99 of heartbeats to between 31 and 63 ms, from under 8 ms with no gateway.

**Cause.** A read counts as small by its request alone, so 257 bytes can draw 1 MiB on the link that carries reports.

**Still open: no fix has been tried.**

**Case.** None. It has been shown only as a real latency, which no control can hold on a busy machine.
