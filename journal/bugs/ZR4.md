# ZR4: a store that was told of its removal forgot it

- **Found by:** A model acting as tester, on the real programs.
- **How it showed:** It returned alone after a restore, and served an old value.
- **Cause:** It saved nothing when it was told.
- **Fix:** A `storenode` that is fenced reads its roll, and saves it if that shows it as removed. A closed cluster takes that word as it does any other roll's, so the claims serve only with consent.
- **What is left:** Replicated stores save nothing, nor does a node that loses the replicas just after it is told. Both are part of [RT4](RT4.md).
- **Cost:** A fenced node makes one more call before it exits.
- **Test:** `TestARestoreNeedsNoOtherStoresRoll`: "to know a store that was told of its removal".
