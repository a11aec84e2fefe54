# KB16: a relay that is slow, and not silent, is kept

**Found by** a model that read the design's records. **It is open.** `TestKB16_ASlowRelayIsPassedOver` in test/known shows it on real processes.

**How it shows.** Of two feed servers, the link from one to the other carries 50 KB a second. The other reaches every store, and yet its feeds stand still behind what the slow one relays.

**Cause.** A route tries another relay only after silence.

**Considered, and not built.** Hedging on the delay of a link. A server cannot tell from its end whether the link is slow or its own network is full. In the second case it would
take every store's whole stream in place of its filtered share, and all servers would do so at once. A fix needs to compare a trial path with the one in use, and go back if that is no faster.

**The record's other parts.** A server that reaches no peer now sends away those who get no further. Past 4,096 held stretches the rest of a range waits: that bounds what a subscriber
holds, and the trouble is within its own range.
