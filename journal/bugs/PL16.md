# PL16: a new process took up regions that its predecessor had handed away

**Found by** a model acting as a tester, on the programs of 94ca7c1.

**How it showed.** On an engine that both could open, two stores then owned the keys.

**Cause.** `Start` loaded the regions before the fence, which can take 10 s.

**Fix.** It loads them after. Such an engine must shut the earlier process out at that `Load`, which no library can do for it.

**Test.** `TestAStorenodeTakesUpWhatItsPredecessorLeftAtTheFence`.
