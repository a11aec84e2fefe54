# WF4: hung regions that each have a subscriber hold up a healthy one

**Found by** a model acting as a tester, on the programs of f90d3deb.

**How it shows.** With 600 such regions moved to a store, a healthy region's write there took 24 s to over a minute.

**Cause.** The fix of [ZF6](ZF6.md) goes on to other watches after a slow part, and here each of those has one.

**Open.** No fix was tried. The known case shows it.
