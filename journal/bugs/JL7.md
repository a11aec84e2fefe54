# JL7: orders at their limit took replicas past 2 GiB

**Found by** a model acting as a tester, on the programs of v0.8.0.

**How it showed.** With 4,096 pending splits of 64 KiB each and two backups, replicas of a tiny map took 2,142 to 2,235 MiB, and the leader changed.

**Cause.** The orders' section was encoded between two entries, into one growing buffer, and copied three times on its way to the file. The collector then allowed as much garbage again.

**Fix.** The tables are measured and then written straight to the file, in the same bytes as before. Orders and a survey's plan, which can each take 512 MiB, are only referred to. Loading reads the tables into one buffer of their length.
Listing orders no longer copies their keys: a page of 1 MiB used to copy 64. A heap of over 320 MiB that is mostly keys gets a quarter of that for garbage, on followers too.

A limit on all orders' bytes would have been simpler, but would refuse what the manual allows.

**Cost.** Each large table is walked three times for a snapshot, beside the goroutine that applies.

**Test.** `TestLargeTablesAreNotCopiedForASnapshot`, `TestListingOrdersCopiesNoKeys`.

## The same orders on 600 stores

The model that fixed this then gave the rated map's 600 stores 4,096 orders of 96 KiB, with borders of 16 KiB. On four shared cores the leader stopped applying at 3,400, and handed over four times.
Stores report five times as often while orders are pending, and each answer repeats the store's orders: 330 MB a second, encoded by every replica between entries. Each look at an order also spelled out its region's keys.

A store whose answer is over 128 KiB is now told to report at the pace of an idle cluster, so its next order can come up to five times later. Orders are compared with the map without keys.
Leaving out the orders that a store has been told of would be better, but the store must then say which it has, and those of v0.8.0 do not. The test is `TestLongOrdersAreNotRepeatedAsOftenAsShortOnes`.
A profile then had most orders' keys in memory twice, since each change of an order copied it whole, and the first copy stayed reachable. Changes now share the keys: `TestTellingAStoreOfAnOrderCopiesNoKeys`.

## A partial snapshot loaded

A model that reviewed v0.8.0 read this, and it was so. A snapshot with a right checksum that lacked a section loaded without it, and one whose map was cut short had replaced the tables by then.
Only a fault in the writer could make either. From format 6 on, a missing section is refused, and nothing is replaced until all has been read.
The tests are `TestASnapshotThatLacksASectionIsRefused` and `TestASnapshotWhoseMapIsCutShortReplacesNothing`.

## All tables at their limits at once

With those orders, 65,536 stores of 32 labels and 16,384 subscriptions, beside 100,000 regions, the leader peaked at 2,180 MiB and followers at 1,800, with no election. That was one run, before orders' keys were shared, which is about 300 MiB.
The orders took 0.85 GiB of it, and the stores 0.45. So each limit fits beside the rated map in 2 GiB, and all together do not. Rules and revocations were not filled.
