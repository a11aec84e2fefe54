# Open bugs at the limits of feeds, gateways and replicas

**Found by** models acting as testers, which read v0.8.0 and aimed at its limits. **All are open.** None loses data or answers wrongly. The README has the symptoms, and `go run ./test/known ID` shows each.

| ID | Cause |
|---|---|
| JL1 | Every range of a store is charged at the length of the longest that it has named |
| JL2 | A piece keeps the rank at which it was attached, and only equal pieces join |
| JL3 | Regions borrow from the subscribers' memory, and nothing takes it back from a subscriber |
| JL5 | Each store may take 16 MiB for claims and wanted ranges, and nothing bounds the sum |
| JL6 | Every region past version 2²³ gets the highest rank, whatever its term |
| JV2 | Only 256 refused ranges are remembered for an heir's next tick |
| JU7 | Separate slips in the messages of `restore`, `hot`, `size --endpoints`, `planner` and `status` |
