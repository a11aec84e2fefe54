# TM1: the planner never filled a new store

**Found by** a model acting as a tester.

**How it showed.** One zone had one store, and the other three and a new one. After three plans the new store held nothing, and the planner said that there was nothing to move.

**Cause.** Only a region's fullest peer was tried, and that one could not leave its zone. The next was tried only after 256 failures in one pass, so never on a small map.

**Fix.** A region's peers are tried in turn, the fullest first. The bound on failures is as it was.

**Test.** `TestANewStoreIsFilledThoughEachRegionsFullestPeerCannotMove`.
