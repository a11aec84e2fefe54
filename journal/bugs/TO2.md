# TO2: clocks that were fast together took timestamps back once they were put right

**Found by** a model acting as a tester of the fixes.

**How it showed.** All three clocks were 10 minutes fast. One replica was frozen for 170 s, the others were lost, and its clock was corrected. After `force-recover`, timestamps went back by 12 s.

**Cause.** [TK1](TK1.md)'s fix corrects the leads when the own clock steps, but no lead was kept for a clock that agreed or was behind.

**Fix.** Every member that has been heard has a lead, which may be zero or less. [TS2](TS2.md) saves those too.

**Test.** `TestClocksThatWereFastTogetherLeadOnceTheOwnIsPutRight`.

**What is left.** A clock that is corrected while its replica is stopped shows no step. Then only the state says how far ahead the others were, which the manual lists among the cases that need `--time-floor`.
