# TF2: a wrong report made a giver delete the only copy

**Found by** a model acting as a tester of the rules of ownership.

**How it showed.** The taker was removed before the parcel came, and a wrong report took a few of the keys. The giver deleted the whole region.

**Cause.** Any higher version on any key counted as the handover, even with no receipt.

**Fix.** Without a receipt, the map must show every key in a later state, and some under the region's own ID or on the taker ([TI2](TI2.md) removed an exception). Otherwise the copy is kept, and a reset brings it back. If the taker merged the region away and was removed while the giver was down, the copy stays, and that store declines those keys. A wrong report of all the keys under the region's own ID cannot be told from a true one.

**Test.** `TestAWrongReportIsNoReceipt`.
