# SY1: slow syncs at ten times the load

**Found by** timing `tenfold`, whose worst seconds had syncs of 36 to 175 ms. **Still open.**

**Cause.** Not shown. [A traced run](../requests/slow-syncs.md) had no slow request to the disk, and a replica's snapshots slowed no log. Others' writes and deletions on the same device gave syncs of that size.

**Fixed on the way.** The last write to each segment grew its file: `TestAWriteToAPreparedLogAllocatesNothing`.

**Case.** None. The wait is inside the device, which only a clock shows.
