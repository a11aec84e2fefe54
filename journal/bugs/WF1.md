# WF1: an heir's failed reads stop a sound store's region

**Found by** a model acting as a tester, on the programs of f90d3deb.

**How it shows.** A store took over 1,000 regions, one with borders of 16 KB, and could not read 300. A region that stayed on the other store stood still until the disk was mended.

**Cause.** It came with [KB4](KB4.md)'s vague claims. Their range shrinks only from its start, where the unreadable claims fill the room. That fix is kept, since without it feeds miss writes.

**Open.** No fix was tried. The known case shows it.
