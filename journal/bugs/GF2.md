# GF2: beside a dead store, a healthy one's changes took 5 s

**Found by** a model acting as a tester, in the fix of [KN17](KN17.md), before it was released.

**How it showed.** With one change of a dead store set aside, single writes to a healthy store took 5.05 s each.

**Cause.** Only changes that were read in a round waited for their store's tick, so a lone one was left out at once. It was asked about once more, and then not for 5 s.

**Fix.** A question waits a second in all for ticks, moves and open writes before it leaves any out for those. What is set aside is asked about again after 20 ms, and then after pauses that double. The writes then took 75 ms.

**Test.** `TestAChangeIsNotLeftOutForATickThatIsAboutToCome`.

**Cost.** A key with a long open write delays its feed's other keys by a second, once.
