# NF1: a gap in the map let a stray taker pass its giver

**Found by** a model acting as a tester, on the programs of 61b0db39. It is [WF3](WF3.md) by another road.

**How it showed.** A giver led on while cut off, and its feed rightly stood. The map then had a gap there for a second, and the giver's write was passed.

**Cause.** [The rule](../ownership/givers-tick.md) waited only for a store that the map names. In a gap, a proof alone still attached the keys.

**Fix.** A proof never attaches keys to a store that the map has not named. In a gap they go as far as all their givers have ticked.

**Cost.** Keys that move during a gap wait for their report if a giver is out of reach.

**Test.** `TestAGapInTheMapPassesNoGiver`.
