# Leads that the testers of the first fixes left

Models acting as testers read these in the code, and had no time to try them. None is a find yet.

| Part | Lead |
|---|---|
| Subscribers | A request for previous values is retried unchanged, so a link that narrows may stall it. `spillLater` is quadratic just under `TransactionBytes`. A group of 64 long ranges and 128 workers once kept moving its parts |
| Restores | `tenants --over-quota` leaves out tenants whose regions are unconfirmed |
| Backups | One that was named while the cluster's clock was ahead sorts as the newest |
| Cordons | A merge that is already pending is neither cancelled nor awaited. Clocks that are set back during one stall it. An idle peer whose disk hangs counts as healthy |
| Placement | A pending merge can remove one of `scatter`'s cuts. One planner can overwrite another's `--peers` |
| Revocations | A replica that has one revocation, and not the next, tells a tenant's process of neither. The steps to a new authority cannot be repeated if they stop between their two moves |
| Feeds | Thousands of quick splits and moves with borders of 15 KB left feeds 25 to 50 s behind at 512 MiB, with the server mostly idle. v0.8.0 was worse |
| Kafka | On a real broker, another part's marker can precede a commit. If only that commit is lost, the advised `--after` would pass the change. The fake broker writes commits at once, so that cannot be tried here |
| Upgrades | The page has no row for strict decoders of JSON or row-level security |
| Tests | `TestSlowServersGiveRightAnswers` and `TestOwnership` each failed once on an overloaded machine, and were not traced |

These have been looked into.

| Lead | Outcome |
|---|---|
| An aborted marker behind Kafka's loss; an old `.resolved` file; a webhook after a restore; parts that are cut elsewhere | True, and fixed: [NA4](../bugs/NA4.md), [GT2](../bugs/GT2.md), [GR1](../bugs/GR1.md), [GR5](../bugs/GR5.md) |
| The case of GT2 failed now and then | True, [traced and fixed](../bugs/GT2.md) |
| The first new sink alters `quarry_progress` with no lock timeout | True. Behind a dump it held up every other sink. It now gives way after a second: `TestThirdPartyTableOfTheLastReleaseIsAlteredWithoutHoldingOthersUp` |
| A table of v0.8.0 that stands before its checkpoint gets a total without being counted | By reading, no: `checkOwner` refuses it before any run |
| A halved hashistore log gave neither service nor a message | Only a log shorter than an empty one was refused. Now so is any that is shorter than its last transaction left it: `TestACopyThatLacksAFileIsRefusedByItsName` |
| Saving a roll opens Pebble for writing in a closed cluster | By reading, no: a closed cluster gives no roll |
| `checkCaughtUp` is skipped while a subscription has no destination | By reading, harmless: another subscription's marker must reach `--after` anyway, and on its own `--after` is the operator's word to skip |
| Beside sinks of v0.8.0, one asked for `--partitions` on an emptied topic | As v0.8.0 did: no bookmark had the number yet |
| Over gRPC, or with v0.8.0's SDK, a subscriber that echoes the destination passes for the sink | True. It sends what a sink of v0.8.0 does, which must go on |
| A cluster that v0.8.0 restored never refuses a bare timestamp | True, as in v0.8.0: it kept no record of which stores it did without |

Of the fixes to reads, these were only read:

- New connections go first for small reads, and their party does not pay for that. They can take half of the rounds at most.
- A gateway that has lost its replicas takes any cluster that serves at an old address for its own, and stops searching.
- A watcher's backlog is estimated from its lowest IDs, so uneven keys and a second slow watcher might keep [XA1](../bugs/XA1.md)'s error from coming.

Nobody has tried a real Kafka, `deploy/check` with five replicas, or the new rule for restarts under TLS with faults in an upgrade.

## After the work on speed

| Where | Lead |
|---|---|
| Cordons | Only the first `seen` of a leader's run of reports in a message is looked at |
| Clocks | A follower that catches up slowly can drop a jump that nobody has told of |
| Simulations | `TestSeedsInOneBoot` stalls on seeds 910012 and 910252, probably since its storm omits a vouch that is due. `TestAnyInterleaving` misses its limit for catching up on 912131. Neither answers wrongly, and 910252 and 912131 did so before that work |
| The simulator | `truth.History` assumes that two lives of an ID share a key. Runs with gateways no longer have stores that share a client |
| Fleets | Delivery took over a second in 14 of 27 runs, with v0.8.0 too. A rehearsal with 3,000 stores began with waits of over 500 ms, on both builds |
| Not tried | A hung leader's disk beside slow successors; tenants' JSON and their shares of a gateway under TLS; merges beside full stores on real programs |
| `sqlitecopy` | Killed just at the end of its contents, it could meet [NU7](../bugs/NU7.md)'s refusal at every start |
| Leaders of v0.7.0 | Other requests that they partly ignore, such as a sink's destination, are not refused |
| `examples/pebbledb` | Pebble may not flush a lone large batch of short keys at a start, where `lastFlushed` takes it to have. `storetest` does not assert that its folder has a middle log |
