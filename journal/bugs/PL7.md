# PL7: a late receipt deleted another region's record

**Found by** a model acting as a tester, on the programs of 94ca7c1.

**How it showed.** A region's ID came back to its giver with other keys, and was forgotten in place of the leaving copy.

**Cause.** The example kept records by ID.

**Fix.** It keeps them by first key, and moves an older folder's when it opens it. Receipts name the epoch too.

**Test.** `TestARegionCanArriveUnderTheIDOfOneThatIsLeaving`, `TestAFolderWithRecordsByIDOpens`.
