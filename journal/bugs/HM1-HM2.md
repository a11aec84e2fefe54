# HM1 and HM2: the most that one store may hold

**Found by** a model acting as tester, after the limit of 6 million regions was [restored](JM1.md).

**HM2, open.** A store with 5.3 million regions and 683 MiB is refused a split at a short key, and not one at a longer key. The ceiling on all that it holds goes by the longest key of the one report.
[One ceiling for all keys](../../experiments/applying/one-ceiling.patch) let a store of short keys take a quarter more than its allowance in `TestAFullStoreStaysWithinItsAllowanceWhateverItsPeers`, so it was undone.
The right rule needs a count of each store's spans, which its book lacks. **Case:** `go run ./test/known HM2`.

**HM1, open,** as a part of [MA7](MA7.md). With keys of 30 bytes that share no prefix, and 16 peers on every region, one store took 1,155 MiB. With three peers it took 971.
A heartbeat may lengthen any list of peers, and is never refused. Leaving room for the longest lists had cut the limit to 5 million regions for everyone.
