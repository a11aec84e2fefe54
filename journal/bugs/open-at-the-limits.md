# Open bugs at the limits of feeds, gateways and replicas

**Found by** models acting as testers, which read v0.8.0 and aimed at its limits. **All are open.** None loses data or answers wrongly. The README has the symptoms, and `go run ./test/known ID` shows each.

| ID | Cause |
|---|---|
| JU7 | Separate slips in the messages of `restore`, `hot`, `size --endpoints`, `planner` and `status` |
