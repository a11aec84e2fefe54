# WF3: a giver that leads on in its own term is ignored

**Found by** a model acting as a tester, on the programs of f90d3deb.

**How it shows.** The taker wrongly kept the keys and never reported. The giver, cut off, reported them at its old term, and its write was passed.

**Cause.** The fix of [ZF4](ZF4.md) takes that for the giver's last report before the handover. It shows without that fix too.

**Fix.** That of [WF2](WF2.md), with the same tests. It also holds for a giver that leads on at the same epoch, of which the map shows nothing.
