# JM1: lists of peers were outside a store's quota

**Found by** a model acting as a tester, on the programs of v0.8.0.

**How it showed.** One store filled its quota with regions of 16 peers, 15 of them lagging. The map took 2,555 MiB, where the limit is 1 GiB.

**Cause.** A list of over three numbers took 8 bytes for each, and named a lagging store twice: up to 256 bytes. A region's price had nothing for it.

**Fix.** A list takes two bytes a store, and who lags is a bit for each place, in the word that names the list. So none takes over 32 bytes. From version 9 a store's holdings may
come to three quarters of its allowance, and the last quarter is kept for those lists. The case now ends at 5,088,000 regions and 797 MiB, and its control at 642.

| Option | Why not |
|---|---|
| Charge each list at its length | A heartbeat can lengthen a list, and must not be refused. A full store would still add 32 bytes to each region |
| Raise the price of a span | Holdings, claims and unpaid refunds are all in the old prices, and would need converting and a new format. A lower limit does the same |
| Only shrink the lists | Tree and index take 136 bytes and the key, against a price of 128 and the key. With a list that is up to 1.29 times the price |

**Cost.** A store may hold 5 million regions with keys of 30 bytes, not 6.8. One that holds more at the upgrade keeps them, and its claim lets it regain them.

**Test.** `TestAFullStoreStaysWithinItsAllowanceWhateverItsPeers`, `TestAStoreThatHoldsMoreThanVersion9AllowsKeepsItAll`, `TestAListKeepsItsNoteAndTakesTwoBytesForASmallNumber`.

## The old limits again

That cost narrowed two stated limits: 6 million regions, and 3 million in a burst. The most that a store may hold is now the price of 6.03 million spans with the report's keys, counted up to 30 bytes.
With keys of 4 bytes that is three quarters of the allowance, as before, and from 30 on it is eight ninths. The case, with 16 peers, now ends at 6,032,000 regions and 1,005 MiB.

A fixed eight ninths was not chosen: a store with keys of 4 bytes could then have 7.2 million regions, and 1.14 GiB.

**Left,** by counting. Six million regions that each have over 8 peers, and keys of 30 bytes that share no prefix, take up to 1.15 GiB. So does a store that fills up with very short keys and then adds longer ones. The first cannot have both
numbers of the limit: 16 stores out of 65,536 need 32 bytes. Both are within [MA7](MA7.md).

The test is `TestAStoreHoldsSixMillionRegionsOrThreeMillionApartWithinItsAllowance`.
