# LE19: readers saw half a split after a restart

**Found by** a model acting as a tester, on the programs of 94ca7c1.

**How it showed.** A node died between saving a split and announcing it. The map then had gaps for a moment.

**Cause.** It reported each piece alone, and the first evicted the parent.

**Fix.** Neighbours at one epoch and term that the map has not saved are announced together.

**Test.** `TestAStorenodeThatRestartsAnnouncesASplitWhole`.
