# Journal

One file for each design decision: the problem, the options with their numbers, and what failed. Each
says where its figures were taken. The product's own are in [performance.md](../docs/performance.md).

[`bugs/`](bugs) has a file for each bug that testers have shown, named from its ID. The testers were models. [cost-of-fixes.md](measuring/cost-of-fixes.md) has the timings, and [narrowed-promises.md](checking/narrowed-promises.md) what they took from the promises.

| The map | |
|---|---|
| [tree-layout.md](map/tree-layout.md) | Why the region tree is flat slabs, and not a B-tree of pointers |
| [tree-rules.md](map/tree-rules.md) | What the tree remembers of gaps and departed IDs, which reports it refuses, and resetting a range |
| [bounded-applying.md](map/bounded-applying.md) | Wide reports, mass evictions, takeovers and catching up without a pause |
| [size-index.md](map/size-index.md) | Five designs for size queries, and what the separate index buys |
| [map-snapshots.md](map/map-snapshots.md) | Snapshots of the map without a pause |
| [read-lock.md](map/read-lock.md) | Lookups beside applying: a lock with short turns, against none |
| [applying.md](map/applying.md) | A short path for heartbeats, and an index that takes no turn |
| [frozen-states.md](map/frozen-states.md) | Readers, the index and snapshots on frozen states, with no lock |
| [applying-at-tenfold.md](map/applying-at-tenfold.md) | Where applying spends its time in a real cluster, and what brought it under half full |
| [long-splits.md](map/long-splits.md) | A split of thousands of pieces goes in parts, and appears at once |
| [fewer-misses.md](map/fewer-misses.md) | What a heartbeat costs the state machine, what made that less, and what is in the way |
| [longest-entries.md](map/longest-entries.md) | Which other entries take over 2 ms to apply, and what shortened them |
| [overload.md](requests/overload.md) | Why falling behind made reports dearer, and what goes first |
| [tenfold.md](requests/tenfold.md) | Two million heartbeats a second at 20 million regions |
| [slow-seconds.md](requests/slow-seconds.md) | What made the slow seconds at ten times the load |
| [restarting.md](consensus/restarting.md) | A replica's return under ten times the load |

| Replicas and clients | |
|---|---|
| [timestamps.md](requests/timestamps.md) | Timestamps from a saved window, behind a read barrier |
| [lookup-waits.md](requests/lookup-waits.md) | Each wait of a lookup, and rests that follow the load |
| [serial-stages.md](requests/serial-stages.md) | Measuring each step of a write, and a reading loop that lateness does not slow |
| [rarer-snapshots.md](map/rarer-snapshots.md) | Cheaper snapshots, and so fewer at the same time to restart |
| [leader-stalls.md](requests/leader-stalls.md) | Why the whole leader stalls at ten times the load, and giving way to waking threads |
| [busy-leader.md](requests/busy-leader.md) | Why a leader that was behind got slower, fewer entries, and readers that give way |
| [bad-day.md](requests/bad-day.md) | Where heartbeats wait in takeovers and crowds |
| [placement-rules.md](placement/placement-rules.md) | Rules, cordons, the planners' lease, and repairs that take turns |
| [tenant-borders.md](placement/tenant-borders.md) | One rule for every tenant's border, and listing sizes and quotas |
| [unattended-planner.md](placement/unattended-planner.md) | Stores that keep crashing or fill with history, empty regions, and declined orders |
| [hot-spots.md](placement/hot-spots.md) | Sampling load, cooling stores, and counting regions at risk |
| [raftstore.md](placement/raftstore.md) | How a Raft store confirms all its leaders at once |
| [raftstore-alive-and-timely.md](placement/raftstore-alive-and-timely.md) | Why a live link does not make a timely peer |
| [storekit.md](placement/storekit.md) | A kit for stores that replicate, and what it costs |
| [second-store.md](placement/second-store.md) | The kit under another Raft library, from the manual alone |
| [replication.md](consensus/replication.md) | The deterministic core around Raft, and how entries commit |
| [raft-messages.md](consensus/raft-messages.md) | Reads in one round trip, and fewer messages for each commit |
| [liveness.md](consensus/liveness.md) | Status and changes of membership rest on proof from after the request |
| [consensus-parts.md](consensus/consensus-parts.md) | Breaking up the consensus core, and its new names |
| [elections.md](consensus/elections.md) | An election timeout that follows the network |
| [slow-leaders.md](consensus/slow-leaders.md) | When a leader that is slow but not dead hands over |
| [choosing-ways.md](requests/choosing-ways.md) | How a client finds the quick follower or gateway |
| [handshakes.md](requests/handshakes.md) | Keeping TLS handshakes away from heartbeats |
| [log-storage.md](consensus/log-storage.md) | Where the log lives: segments, Pebble or etcd's WAL |
| [lineages.md](consensus/lineages.md) | The forced recovery, which vouching has replaced |
| [memos.md](consensus/memos.md) | Going on unaided after a crash, or with four voters after a power cut |
| [joining.md](consensus/joining.md) | Replacing a dead replica by starting one |
| [vouching.md](consensus/vouching.md) | One command for a crash beside a dead replica |
| [member-file.md](consensus/member-file.md) | What a copied or emptied folder cannot know |
| [quorum-time.md](consensus/quorum-time.md) | Stamps that one clock cannot move |
| [store-table.md](ownership/store-table.md) | One process for each store, folders' marks, and removal on a store's own word |
| [departures.md](ownership/departures.md) | An old folder stays old, whatever restores it has been through |
| [closed-clusters.md](ownership/closed-clusters.md) | A restored cluster asks its stores, and guesses at no clock |
| [reading-ownership.md](ownership/reading-ownership.md) | What a stranger found in ownership and recovery, and what held |
| [after-a-reset.md](ownership/after-a-reset.md) | Who may return to keys that were reset |
| [cost-of-version-7.md](measuring/cost-of-version-7.md) | What the fixes of v0.7.0 cost |
| [rolls.md](ownership/rolls.md) | Stores keep what a backup lacks |
| [surveys.md](ownership/surveys.md) | Asking every store who owns what, and what the model found |
| [returning-claims.md](ownership/returning-claims.md) | When a region that was leaving for a removed store can go back with its feeds |
| [cost-of-claims.md](ownership/cost-of-claims.md) | What those changes cost a whole cluster |
| [marks.md](ownership/marks.md) | Who counts a folder's saves, and what marks cost a write |
| [node-ledger.md](ownership/node-ledger.md) | A node's ownership as a pure ledger |
| [old-rules.md](map/old-rules.md) | How logs of earlier cluster versions are applied |
| [recovery.md](consensus/recovery.md) | Recovering from an old or empty disk, and the model that checks the rule |
| [clean-restarts.md](consensus/clean-restarts.md) | Proving that a cleanly stopped disk is current, without every voter |
| [cluster-version.md](consensus/cluster-version.md) | Turning new commands and rules on during a rolling upgrade |
| [counters.md](ownership/counters.md) | IDs, timestamps and log positions across restores |
| [wire.md](requests/wire.md) | How reports travel: short or whole, frames or gRPC, direct or gathered |
| [fair-writes.md](requests/fair-writes.md) | Sharing the write path among stores, bounding the reporter, and reports on plain gRPC |
| [shared-messages.md](requests/shared-messages.md) | Keeping one report or message from spoiling others, and a retry from losing sizes |
| [gateways.md](requests/gateways.md) | Keeping the replicas' packets from growing with their clients |
| [client-and-reads.md](requests/client-and-reads.md) | Finding the leader, retrying, serving reads, and timestamps |
| [client-pool.md](requests/client-pool.md) | One state machine for where calls go, a budget for retries, and the pace that the leader sets |
| [writes-once.md](requests/writes-once.md) | One outcome for all tries of a write, in bounded memory |
| [event-loop.md](requests/event-loop.md) | Sweeping sockets in place of waking threads; the roofline, and what is still above it |
| [sending.md](requests/sending.md) | One message unanswered at every hop, on one machine and on 600; leaving slow gateways |
| [admission.md](requests/admission.md) | Credit in bytes for each connection; two remedies for `crowd` that failed; dead connections |
| [shared-rounds.md](requests/shared-rounds.md) | Answering many connections' reads together, and what is left of the read budget |
| [strain.md](requests/strain.md) | Overload, sick disks and handovers with real processes |
| [operating.md](operating/operating.md) | Metrics, the dashboard and backups that cost heartbeats nothing |
| [health.md](operating/health.md) | One verdict for status, dashboard and metrics; renewing certificates |
| [revocation.md](operating/revocation.md) | Which certificates a name stands for, and telling every server without polling |
| [kubernetes-rollouts.md](operating/kubernetes-rollouts.md) | Keeping a rollout from taking the majority away |
| [audit-log.md](operating/audit-log.md) | Where administrative calls and denials are logged, and summing up floods |
| [authorisation.md](operating/authorisation.md) | Knowing who calls and who answers, without failing open |
| [placement.md](placement/placement.md) | Orders in the log, one planner, and the kit for storage nodes |
| [http-consumers.md](subscriptions/http-consumers.md) | Named subscriptions over HTTP, and a feed server that acts for its caller |
| [limited-certificates.md](operating/limited-certificates.md) | Certificates for a tenant's keys, and what an answer may show |
| [roles.md](placement/roles.md) | Learners, lagging peers and swaps |
| [spreading.md](placement/spreading.md) | Missing labels, and a half-reported map |
| [modules.md](operating/modules.md) | A module of their own for the public packages |
| [release.md](operating/release.md) | A release that `go install` takes |

| Feeds | |
|---|---|
| [ingest.md](capture/ingest.md) | Why feeds collapse under heavy writes |
| [feed-handover.md](delivery/feed-handover.md) | Moving keys without a stall, weighing shards at the relays, and what gives way on a full link |
| [wide-crowds.md](delivery/wide-crowds.md) | One server for each wide subscriber |
| [whole-transactions.md](delivery/whole-transactions.md) | Changes in commit order, in bounded memory |
| [capture-protocol.md](capture/capture-protocol.md) | The protocol between stores and feed servers: keys, not regions |
| [capture-frontier.md](capture/capture-frontier.md) | A frontier whose tick costs the same for any number of regions |
| [capture-scans.md](capture/capture-scans.md) | A resumable stream, and one scan for all of the past |
| [store-safety.md](capture/store-safety.md) | Discarded history after a move, replaced stores, and timestamps after a restore |
| [attach-by-sum.md](capture/attach-by-sum.md) | Attaching a store at a time, by the sum of its keys; cutting shards once |
| [early-rounds.md](delivery/early-rounds.md) | Rounds as often as a budget of cores and packets allows |
| [full-link.md](delivery/full-link.md) | Pacing those who fill a link, and why it does not ship |
| [attaching.md](capture/attaching.md) | Attaching beside live events, and why a takeover stalled |
| [takeovers.md](capture/takeovers.md) | Where a takeover's time went, and a deposed store that still answers |
| [report-again.md](capture/report-again.md) | Why a takeover waited for late reports, and what it costs a region |
| [feed-overload.md](delivery/feed-overload.md) | Turns in a relay's queue, and moves during a backlog |
| [parallel-frontier.md](capture/parallel-frontier.md) | The roofline of attaching; zones that work side by side, and lanes by who waits; gated imports |
| [stopping-keys.md](capture/stopping-keys.md) | A key's order while its capture stops |
| [previous-values.md](delivery/previous-values.md) | Looking previous values up, several prefixes in one feed, and Debezium's format |
| [table-sink.md](subscriptions/table-sink.md) | A PostgreSQL table that is always the range at one timestamp |
| [s3.md](subscriptions/s3.md) | Fencing a sink in S3, where a write can depend only on its own object |
| [sinks.md](subscriptions/sinks.md) | The order of sync, checkpoint and marker; fencing a frozen sink |
| [groups.md](subscriptions/groups.md) | Workers that share a subscription; markers from several sinks |
| [feed-fanout.md](delivery/feed-fanout.md) | Serving thousands of subscribers from one log |
| [feed-serving.md](delivery/feed-serving.md) | Credit in bytes, one memory limit, and history in pages |
| [feed-pacing.md](delivery/feed-pacing.md) | Turns for subscribers that catch up; why the resolved lag stays above 150 ms |
| [feed-network.md](delivery/feed-network.md) | Feeds on a full network |
| [feed-shards.md](delivery/feed-shards.md) | Shards, leases and relays, against plain sharding by key; retention's wait |
| [feed-standby.md](delivery/feed-standby.md) | A holder and a standby for each key; what wedged; what a feed server spends its CPU on |
| [feed-log.md](delivery/feed-log.md) | A log on disk, merged by key |
| [feed-history.md](delivery/feed-history.md) | History is merged from the stores, without the map |
| [feed-merging.md](delivery/feed-merging.md) | Subscribers merge the shards and leave a slow server, and what that costs a crowd |
| [long-frames.md](capture/long-frames.md) | One pool for long frames from stores, in which slow ones give way |
| [relays.md](delivery/relays.md) | Leaving slow relays, shared catch-ups, and what relaying costs |
| [ranks.md](capture/ranks.md) | Offers that carry their epoch and term; the stall under starvation; the cost of attaching |
| [heirs.md](capture/heirs.md) | Ranks alone lost writes, so offers are claims again, but for an heir to silent stores |
| [bugs/merged-feeds.md](bugs/merged-feeds.md) | What a stranger found in the redesigned feeds |
| [feed-shapes.md](delivery/feed-shapes.md) | Changes on arrival or sorted, and one tier of servers or two |

| Refusing in place of guessing | |
|---|---|
| [older-programs.md](operating/older-programs.md) | Three rules in place of the code that ran beside older programs |
| [restore-refusals.md](ownership/restore-refusals.md) | Why a restore stays closed beside the old cluster, and why the operator picks among copies |
| [jumps.md](ownership/jumps.md) | Only the operator makes the counters jump |
| [unconfirmed-routes.md](ownership/unconfirmed-routes.md) | Why a backup's regions are gaps to lookups |
| [fault-model.md](checking/fault-model.md) | Which losses cannot be avoided, and which could |
| [sinks-guess-nothing.md](subscriptions/sinks-guess-nothing.md) | What a sink asks of its destination |

| Checking | |
|---|---|
| [simulated-stores.md](simulator/simulated-stores.md) | Simulated stores with no process in charge |
| [simulator-checks.md](simulator/simulator-checks.md) | Checking every answer without a second map |
| [feed-checks.md](simulator/feed-checks.md) | Checking 15 million deliveries a second |
| [feed-faults.md](simulator/feed-faults.md) | Making the simulator see a feed that stalls |
| [simulator-lateness.md](simulator/simulator-lateness.md) | Keeping the simulator on time |
| [simulator-stalls.md](simulator/simulator-stalls.md) | The simulator's own stalls on a bad day, and keeping it off the leader's cores |
| [simulator-cores.md](simulator/simulator-cores.md) | Why `tenfold` and `takeover` are still void, and what cores of their own did for the workers |
| [simulator-cost.md](simulator/simulator-cost.md) | What the simulator costs, and why that could not be halved |
| [simulated-writes.md](simulator/simulated-writes.md) | What a simulated write costs, and how hosts keep history |
| [misleading-verdicts.md](simulator/misleading-verdicts.md) | Lost hosts, gaps behind undrained subscribers, and stuck ones that seemed current |
| [slow-servers-in-the-simulator.md](simulator/slow-servers-in-the-simulator.md) | Slow servers, lost zones and surges without privileges, and what they show |
| [ownership-chaos.md](checking/ownership-chaos.md) | Ownership and recovery under a seeded mix of every fault |
| [old-cases.md](checking/old-cases.md) | The earlier bugs' cases and old clusters against version 6 |
| [ci.md](checking/ci.md) | CI in lanes of cores |
| [changed-tests.md](checking/changed-tests.md) | Whether the tests that changed along with fixes are as strict |
| [stalls.md](checking/stalls.md) | Tests that a stall of the machine cannot fail, and those that it still can |
| [manual.md](operating/manual.md) | What the manual keeps, and where the rest went |
| [independent-check.md](checking/independent-check.md) | The check from outside: its design, runs and findings |
| [outside-record-v8.md](checking/outside-record-v8.md) | Its runs on v0.8.0, and what broke |

| Measuring | |
|---|---|
| [dashboard.md](operating/dashboard.md) | What the dashboard may claim about a failing cluster |
| [retention.md](subscriptions/retention.md) | Retention through second outages, fast clocks and restores; a limit on holds; the SQLite copy |
| [subscriptions.md](subscriptions/subscriptions.md) | Uptime in place of clocks, fencing tokens and store leases |
| [map-watch.md](map/map-watch.md) | How the map watch lost changes, and how the simulator checks it |
| [route-cache.md](requests/route-cache.md) | Hits without a lock, shared misses, and loading a range ahead |
| [read-budget.md](requests/read-budget.md) | One table of operations, and three designs for what readers may take |
| [storehost.md](simulator/storehost.md) | The parts of a simulated store host |
| [crowd.md](requests/crowd.md) | Abusers in the simulator, and overload that outlasts its cause |
| [baseline.md](measuring/baseline.md) | The first versions that passed, which later ones are compared with |
| [runs.md](measuring/runs.md) | The runs behind the published figures, failures included |
| [overload-runs.md](measuring/overload-runs.md) | The runs after the feeds and the request path were rebuilt, and what they found |
| [short-of-cores.md](measuring/short-of-cores.md) | The runs after the read path, the client and capture were made cheaper |
| [figures-8bd4cbb.md](measuring/figures-8bd4cbb.md) | What was published for 8bd4cbb and 5e95b76: targets, peers, single calls and fleets |
| [calls.md](measuring/calls.md) | Each call and command timed, and the gaps that showed |
| [fleet.md](measuring/fleet.md) | Runs on many machines, and what they changed |
| [separate-machines.md](measuring/separate-machines.md) | The redesigns of applying and feeds, with a machine for each server |
| [where-the-time-goes.md](measuring/where-the-time-goes.md) | The main job on one machine: each phase, each process, and the distance from the limit |
| [fleet-v8.md](measuring/fleet-v8.md) | Where the time goes at ten and twenty times the load, with a machine for each server |
| [feed-scaling.md](measuring/feed-scaling.md) | Feeds on 1 to 8 machines |
| [peers.md](measuring/peers.md) | Quarry beside etcd |
