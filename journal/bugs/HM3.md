# HM3: one burst of merges slowed a store's heartbeats for 10 s

**Found by** a model acting as tester of the [price for searching the map](../requests/crowd-causes.md), which had not been released.

**How it showed.** A store with 150,000 heartbeats a second announced 50 merges of 100 regions. For 10 s its heartbeats' median was 2 to 4 s, where it had been 3 ms.

**Cause.** One dear message made all of its store's later ones up to 16 times as dear for 10 s, however many they were.

**Fix.** That price also ends once it has been paid on twice the log's widest window. A store that goes on searching renews it before then, since no more than a window of its reports is unanswered.

**Cost.** A store can buy itself out with cheap reports, and then have one window of dear ones at the plain price. `crowd` was not timed again.

**Test.** `TestOneDearMessageSlowsItsStoreOnlyBriefly`, and the tester's case.
