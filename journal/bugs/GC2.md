# GC2: `cordon` believed a wrong report

**Found by** a model acting as a tester.

**How it showed.** A wrong report replaced a store's regions, and left no gap. The cordon of that store, which had the only copy, said "can be stopped". Both example stores showed it.

**Cause.** Only the map was asked.

**Fix.** A store's report says how many regions it leads, and of how many it is a peer. A cordon waits while the store says that it leads any, or has more than the map shows, and while any store says that the map keeps refusing it.

That last word was there already, but comes only after two or three heartbeats, so alone it would have cost each cordon 30 s. The map cannot tell by itself, since a wrong report looks like a move.

**Cost.** Two numbers in a store's report, and section 148 of snapshots.

**Superseded.** The counts left a gap, and have made way for the check of [LF1](LF1.md).

**Tests.** `TestACordonIsNotMisledByAWrongReportAboutStoresWithClaims`, its twin for Raft stores, and `TestACordonWaitsWhile*`.
