# NF7: the report of a store that led again was dropped

**Found by** a model acting as a tester, on the programs of 61b0db39.

**How it showed.** Store 1 ticked once after its heir had reported, and then left the keys. It led again while cut off, and reported. The heir wrongly ticked on, and its last answer passed store 1's write.

**Cause.** A report of the keys' own store was kept only if they were in transit, and these were still disputed. So the map's claim went on naming the heir.

**Fix.** A report always replaces one that names another store.

**Cost.** Such keys are scanned once more.

**Test.** `TestAnOldLeadersLastAnswerPassesNoStoreThatLeadsAgain`.
