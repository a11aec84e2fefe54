# Leads that the testers of the first fixes left

Models acting as testers read these in the code, and had no time to try them. None is a find yet.

| Part | Lead |
|---|---|
| Sinks |  |
| Sinks | `checkCaughtUp` is skipped while a subscription has no destination. Beside sinks of v0.8.0, one asked for `--partitions` on a topic that retention had emptied |
| Sinks | A subscription that is made again with `--parts` after a restore may be cut elsewhere, and its folder refused. A webhook's sink that is restarted without `--after` sends changes behind its markers |
| Subscriptions | Over gRPC, and with v0.8.0's SDK, a subscriber that echoes the destination passes for the sink. A cluster that v0.8.0 restored never refuses a bare timestamp |
| Subscribers | A request for previous values is retried unchanged, so a link that narrows may stall it. `spillLater` is quadratic just under `TransactionBytes`. A group of 64 long ranges and 128 workers once kept moving its parts |
| Stores | Saving a roll opens Pebble for writing early, so [NK2](../bugs/NK2.md) may return in a closed cluster. A halved hashistore log once gave neither service nor a message |
| Restores | [ZR11](../bugs/ZR11.md) returns if stores without folders replace all the others before the restore. `tenants --over-quota` leaves out tenants whose regions are unconfirmed |
| Backups | One that was named while the cluster's clock was ahead sorts as the newest |
| Cordons | A merge that is already pending is neither cancelled nor awaited. Clocks that are set back during one stall it. An idle peer whose disk hangs counts as healthy |
| Placement | A pending merge can remove one of `scatter`'s cuts. One planner can overwrite another's `--peers` |
| Revocations | A replica that has one revocation, and not the next, tells a tenant's process of neither. The steps to a new authority cannot be repeated if they stop between their two moves |
| Tests | `TestAReplicaNamesADiskThatHangsWithinAnEvent`, `TestSlowServersGiveRightAnswers` and `TestOwnership` each failed once on an overloaded machine, and were not traced |

Nobody has tried a real Kafka, `deploy/check` with five replicas, or the new rule for restarts under TLS with faults in an upgrade.
