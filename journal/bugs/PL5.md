# PL5: giving up some keys expired the subscribers of others

**Found by** a model acting as a tester, on the programs of 94ca7c1.

**How it showed.** After the region that was made anew merged with its neighbour, the neighbour's subscribers got `ErrExpired`.

**Cause.** A region had one horizon for all its keys, and `Storage` could only refuse a read whole.

**Fix.** The example keeps a horizon for each stretch of keys, through merges, splits and moves. `storefeed.ExpiredError` names the keys, and a scan ends its part at their border.

**Test.** `TestLostHistoryStaysWithItsKeys`, `TestOnlyTheKeysThatLostTheirHistoryExpire`.
