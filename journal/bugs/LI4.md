# LI4: no name was dialled while the first name server was down

**Found by** a model acting as a tester, on the programs of 94ca7c1.

**How it showed.** A lookup took 5 s, and succeeded. A restarted replica never served, and `Subscribe` failed.

**Cause.** The lookup was inside each dial's deadline, of 1.5 to 5 s. Go drops a lookup whose caller has given up, so every try began again at the dead server.

**Fix.** Every dial of a name goes through `dial/names.go`. A lookup outlasts the dials that wait for it, and its answer is kept. Each dial still asks anew, and
takes the last answer only if the new one is over 300 ms late, or the name servers fail. A name that no longer exists is forgotten.

**Cost.** While the name servers are slow, a dial may go to a host's old address, where the handshake refuses any stranger. `net.Dialer` takes no list of addresses, so trying them in turn is done here.

**Not chosen.** Deadlines that grow: there are five, every dial would still take 5 s, and a dead host would be noticed later.

**Tests.** `TestALookupOutlastsItsDialAndServesTheNext` and `TestANameIsDialledAtEachOfItsAddresses`.
