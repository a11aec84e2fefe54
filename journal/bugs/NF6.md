# NF6: an old leader's last answer passed a leader in between

**Found by** a model acting as a tester, on the programs of 61b0db39 and cdbbc799.

**How it showed.** The map named stores 2, 3 and 4 in turn. Store 3 was cut off, and wrote. Store 2 wrongly ticked on, answered a scan, and released the keys during the lookup. The write was passed.

**Cause.** An answer for keys that have left again counts if the map once named its store. Only the last report was checked for a leader that might have written by then.

**Fix.** Every report since that store's is checked.

**Cost.** Eight bytes for each report that is remembered.

**Test.** `TestAnOldLeadersLastAnswerPassesNoLeaderThatWasReportedInBetween`.
