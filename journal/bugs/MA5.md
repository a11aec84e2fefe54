# MA5: an invalid split was half saved

**Found by** a model acting as a tester, on the programs of 94ca7c1.

**How it showed.** One piece broke a rule that needs the map, and the other was saved. The first's keys became a gap.

**Cause.** The tree judged and applied the pieces one by one.

**Fix.** From cluster version 5 it first judges every piece against the map as it is, and sums what they add against the allowance, the limit on large regions and the 64-bit total. Then it applies them without those limits. Each piece is judged twice.

**Test.** `TestASplitWithAnInvalidPieceIsRefusedWhole`, `TestASplitThatJustFitsItsAllowanceIsSaved`, and the model.
