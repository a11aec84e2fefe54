# JK1: a peer that lacked some long values never caught up

**Found by** a model acting as tester, on the programs of 53a99d6f.

**How it showed.** After 40 writes of 4 MiB, neither a follower that had been down nor a new peer ever caught up.

**Cause.** An append had up to 64 entries of any size, and 2 s.

**Fix.** It goes in pieces of 1 MiB or one entry, and each may take as long as its bytes keep moving. If only some arrive, the library goes on from there.

**Cost.** A peer that falls silent holds up its own appends for 10 s, and not 2. The library still reads 64 entries into memory at once.

**Tests.** `TestTheStoreConforms/link`, with `hashistore-time-a-whole-append`; `TestAPieceHasOneEntryOrFewBytes`. The suite narrows the link, since values that are long enough to show the bug on loopback would make it slow.
