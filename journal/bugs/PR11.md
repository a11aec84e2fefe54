# PR11: connections that went silent cost a client 5 s

**Found by** a model acting as a tester, on the programs of 94ca7c1.

**How it showed.** A firewall forgot the client's connections, and its reports, timestamps and lookups stood still for 5 s.

**Cause.** A silent connection looks like a slow replica, so it was given half of the timeout.

**Fix.** Once a ping is a second overdue at a replica that calls are waiting for, the client asks on a new connection. If that answers and the old one still has not, it is replaced, and so is a
gRPC connection beside it that owes a ping. The case now takes 1.2 to 1.8 s. A replica that is frozen, with no other to go to, gets one more connection from each client every 10 s.

**Test.** `TestASilentConnectionIsReplacedOnceANewOneIsAnswered`, `TestOnlyASilentReplicaThatCallsWaitForIsProbedAndRarely`.

**Rejected, and left.** A shorter wait alone would drop the connections of a replica that is only overloaded. Such a replica also leaves some unread while it answers new ones, so the
probe is made at most once in 10 s. A second silence within that time, or one of only a scan's or gRPC's connection, still takes half of the timeout.
