# MA11, CL7: frozen routers exhausted a gateway's memory

**Found by** a model acting as a tester, on the programs of 94ca7c1.

**How it showed.** With long keys in the map, four routers that stopped reading took a gateway to 2.5 GiB.

**Cause.** A link is shared, so the gateway reads every answer, and the replica sees a fast reader. Nothing counted what a client left unread.

**Fix.** Unread answers share a `budget.Pool`, as a port's open calls do, and the connection with most is closed. Holding requests back would not do: an answer can be 10,000 times its request, and reserving for that would leave a router one lookup at a time.

**Cost.** A live router that falls 64 MiB behind is closed too, and asks the replica. Only a write that the kernel does not take reaches the pool.

**Test.** `TestAClientThatLeavesTooMuchUnreadIsClosedAndNoOther`.
