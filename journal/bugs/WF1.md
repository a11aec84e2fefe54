# WF1: an heir's failed reads stop a sound store's region

**Found by** a model acting as a tester, on the programs of f90d3deb.

**How it shows.** A store took over 1,000 regions, one with borders of 16 KB, and could not read 300. A region that stayed on the other store stood still until the disk was mended.

**Cause.** It came with [KB4](KB4.md)'s vague claims. Their range shrinks only from its start, where the unreadable claims fill the room. That fix is kept, since without it feeds miss writes.

**Fix.** The store's lists go on through the whole range, and its mark comes off each piece of which it has nothing. Pieces end where subscriptions do, so a subscriber to none of its keys goes on.
Cutting pieces at the store's borders would free more, but would let a wrong store fill the memory for regions.

**Cost.** Such neighbours still wait for the lists, which come once a tick. With 600 ranges of 32 KB that took some 400 ticks in a model. Two stores with too many offers in one subscriber's range can still wait for each other.

**Test.** `TestAnHeirThatReadsNothingHoldsUpOnlyItsOwnKeys`. It replaces the known case, which admitted its watch only after the last tick.
