# Journal

One file for each design decision: the problem, the options with their numbers, and what failed. An entry describes the code as it was then, with that time's package paths and words.
One that is marked *superseded* describes a design that a later entry replaced. [Architecture](../docs/architecture.md) has today's design, and [Performance](../docs/performance.md) today's figures.

| Part | Covers |
|---|---|
| [The map](#the-map) | The region tree, the size index and snapshots |
| [Consensus](#consensus) | Raft, the log, membership, and a replica whose disk is old or empty |
| [Requests](#requests) | The path of a heartbeat or a lookup: clients, gateways, and overload |
| [Ownership](#ownership) | Which store owns a key, through lost stores and restores |
| [Placement](#placement) | Orders, the planner, and stores that replicate |
| [Capture](#capture) | Change feeds, from stores to feed servers |
| [Delivery](#delivery) | Change feeds, from feed servers to subscribers |
| [Subscriptions](#subscriptions) | Named subscriptions, retention and sinks |
| [Operating](#operating) | Health, security, settings, releases and the manual |
| [The simulator](#the-simulator) | Making load, and checking its answers |
| [Checking](#checking) | Tests, CI, the fault model and the checks from outside |
| [Measuring](#measuring) | Runs, each of the commit that it names |
| [Bugs](bugs/README.md) | A file for each bug, indexed by part and state |
| [Experiments](../experiments/README.md) | The code of the designs that lost |

## The map

| Entry | Subject |
|---|---|
| [splits-end-to-end](map/splits-end-to-end.md) | A long split, from its store to its answer |
| [evicting-and-loading](map/evicting-and-loading.md) | What it takes to evict a region, and to add one |
| [tree-layout](map/tree-layout.md) | Why the region tree is flat slabs, and not a B-tree of pointers |
| [tree-rules](map/tree-rules.md) | What the tree remembers of gaps and departed IDs, which reports it refuses, and resetting a range |
| [bounded-applying](map/bounded-applying.md) | Wide reports, mass evictions, takeovers and catching up without a pause |
| [size-index](map/size-index.md) | Five designs for size queries, and what the separate index buys |
| [map-snapshots](map/map-snapshots.md) | Snapshots of the map without a pause. *Partly superseded by [frozen-states](map/frozen-states.md) and [rarer-snapshots](map/rarer-snapshots.md)* |
| [applying](map/applying.md) | A short path for heartbeats, and an index that takes no turn. *Partly superseded by [frozen-states](map/frozen-states.md)* |
| [frozen-states](map/frozen-states.md) | Readers, the index and snapshots on frozen states, with no lock |
| [applying-at-tenfold](map/applying-at-tenfold.md) | Where applying spends its time in a real cluster, and what brought it under half full |
| [long-splits](map/long-splits.md) | A split of thousands of pieces goes in parts, and appears at once |
| [fewer-misses](map/fewer-misses.md) | What a heartbeat costs the state machine, what made that less, and what is in the way |
| [longest-entries](map/longest-entries.md) | Which other entries take over 2 ms to apply, and what shortened them |
| [rarer-snapshots](map/rarer-snapshots.md) | Cheaper snapshots, and so fewer at the same time to restart |
| [old-rules](map/old-rules.md) | How logs of earlier cluster versions are applied. *Partly superseded by [older-programs](operating/older-programs.md)* |
| [map-watch](map/map-watch.md) | How the map watch lost changes, and how the simulator checks it |
| [read-lock](map/read-lock.md) | Lookups beside applying: a lock with short turns, against none. *Superseded by [frozen-states](map/frozen-states.md)* |

## Consensus

| Entry | Subject |
|---|---|
| [slow-disks](consensus/slow-disks.md) | Elections on slow disks |
| [replicas-apart](consensus/replicas-apart.md) | Replicas that are 2 ms apart |
| [running-only](consensus/running-only.md) | Only a running process, or the operator, speaks for a disk |
| [recovering-a-folder](consensus/recovering-a-folder.md) | When `recover` may call a folder the newest |
| [restarting](consensus/restarting.md) | A replica's return under ten times the load |
| [replication](consensus/replication.md) | The deterministic core around Raft, and how entries commit. *Partly superseded by [elections](consensus/elections.md)* |
| [raft-messages](consensus/raft-messages.md) | Reads in one round trip, and fewer messages for each commit |
| [liveness](consensus/liveness.md) | Status and changes of membership rest on proof from after the request |
| [consensus-parts](consensus/consensus-parts.md) | Breaking up the consensus core, and its new names |
| [elections](consensus/elections.md) | An election timeout that follows the network |
| [slow-leaders](consensus/slow-leaders.md) | When a leader that is slow but not dead hands over |
| [log-storage](consensus/log-storage.md) | Where the log lives: segments, Pebble or etcd's WAL |
| [memos](consensus/memos.md) | Going on unaided after a crash, or with four voters after a power cut |
| [joining](consensus/joining.md) | Replacing a dead replica by starting one |
| [vouching](consensus/vouching.md) | One command for a crash beside a dead replica. *Partly superseded by [memos](consensus/memos.md)* |
| [member-file](consensus/member-file.md) | What a copied or emptied folder cannot know |
| [quorum-time](consensus/quorum-time.md) | Stamps that one clock cannot move |
| [recovery](consensus/recovery.md) | Recovering from an old or empty disk, and the model that checks the rule |
| [clean-restarts](consensus/clean-restarts.md) | Proving that a cleanly stopped disk is current, without every voter |
| [cluster-version](consensus/cluster-version.md) | Turning new commands and rules on during a rolling upgrade |
| [lineages](consensus/lineages.md) | The forced recovery, which vouching has replaced. *Superseded by [vouching](consensus/vouching.md)* |

## Requests

| Entry | Subject |
|---|---|
| [tail-by-entry](requests/tail-by-entry.md) | The replicas' part of `tenfold`'s tail |
| [no-turns](requests/no-turns.md) | No turns on a roomy network |
| [http-answers](requests/http-answers.md) | What an answer over HTTP costs, and who pays |
| [crowd-causes](requests/crowd-causes.md) | What held heartbeats in `crowd` |
| [shares-of-reads](requests/shares-of-reads.md) | Shares of reads: gateways, tenants and the cluster's own |
| [overload](requests/overload.md) | Why falling behind made reports dearer, and what goes first |
| [tenfold](requests/tenfold.md) | Two million heartbeats a second at 20 million regions |
| [slow-seconds](requests/slow-seconds.md) | What made the slow seconds at ten times the load |
| [timestamps](requests/timestamps.md) | Timestamps from a saved window, behind a read barrier |
| [lookup-waits](requests/lookup-waits.md) | Each wait of a lookup, and rests that follow the load |
| [serial-stages](requests/serial-stages.md) | Measuring each step of a write, and a reading loop that lateness does not slow |
| [leader-stalls](requests/leader-stalls.md) | Why the whole leader stalls at ten times the load, and giving way to waking threads |
| [slow-syncs](requests/slow-syncs.md) | Slow syncs at ten times the load were waits for a core, or for others on the disk |
| [one-quota](requests/one-quota.md) | Why the bounds on memory were not merged into one |
| [busy-leader](requests/busy-leader.md) | Why a leader that was behind got slower, fewer entries, and readers that give way |
| [bad-day](requests/bad-day.md) | Where heartbeats wait in takeovers and crowds |
| [choosing-ways](requests/choosing-ways.md) | How a client finds the quick follower or gateway |
| [handshakes](requests/handshakes.md) | Keeping TLS handshakes away from heartbeats |
| [wire](requests/wire.md) | How reports travel: short or whole, frames or gRPC, direct or gathered |
| [fair-writes](requests/fair-writes.md) | Sharing the write path among stores, bounding the reporter, and reports on plain gRPC |
| [shared-messages](requests/shared-messages.md) | Keeping one report or message from spoiling others, and a retry from losing sizes |
| [gateways](requests/gateways.md) | Keeping the replicas' packets from growing with their clients. *Partly superseded by [client-pool](requests/client-pool.md) and [choosing-ways](requests/choosing-ways.md)* |
| [client-and-reads](requests/client-and-reads.md) | Finding the leader, retrying, serving reads, and timestamps. *Partly superseded by [client-pool](requests/client-pool.md) and [timestamps](requests/timestamps.md)* |
| [client-pool](requests/client-pool.md) | One state machine for where calls go, a budget for retries, and the pace that the leader sets |
| [writes-once](requests/writes-once.md) | One outcome for all tries of a write, in bounded memory |
| [event-loop](requests/event-loop.md) | Sweeping sockets in place of waking threads; the roofline, and what is still above it |
| [sending](requests/sending.md) | One message unanswered at every hop, on one machine and on 600; leaving slow gateways. *Partly superseded by [choosing-ways](requests/choosing-ways.md)* |
| [admission](requests/admission.md) | Credit in bytes for each connection; two remedies for `crowd` that failed; dead connections |
| [shared-rounds](requests/shared-rounds.md) | Answering many connections' reads together, and what is left of the read budget |
| [strain](requests/strain.md) | Overload, sick disks and handovers with real processes |
| [route-cache](requests/route-cache.md) | Hits without a lock, shared misses, and loading a range ahead |
| [read-budget](requests/read-budget.md) | One table of operations, and three designs for what readers may take. *Partly superseded by [shared-rounds](requests/shared-rounds.md)* |
| [crowd](requests/crowd.md) | Abusers in the simulator, and overload that outlasts its cause |

## Ownership

| Entry | Subject |
|---|---|
| [surveys-on-disk](ownership/surveys-on-disk.md) | A survey's answers stay on the leader's disk |
| [store-table](ownership/store-table.md) | One process for each store, folders' marks, and removal on a store's own word |
| [departures](ownership/departures.md) | An old folder stays old, whatever restores it has been through |
| [closed-clusters](ownership/closed-clusters.md) | A restored cluster asks its stores, and guesses at no clock |
| [reading-ownership](ownership/reading-ownership.md) | What a stranger found in ownership and recovery, and what held |
| [after-a-reset](ownership/after-a-reset.md) | Who may return to keys that were reset |
| [rolls](ownership/rolls.md) | Stores keep what a backup lacks |
| [surveys](ownership/surveys.md) | Asking every store who owns what, and what the model found |
| [returning-claims](ownership/returning-claims.md) | When a region that was leaving for a removed store can go back with its feeds |
| [cost-of-claims](ownership/cost-of-claims.md) | What those changes cost a whole cluster |
| [marks](ownership/marks.md) | Who counts a folder's saves, and what marks cost a write |
| [node-ledger](ownership/node-ledger.md) | A node's ownership as a pure ledger |
| [counters](ownership/counters.md) | IDs, timestamps and log positions across restores. *Partly superseded by [closed-clusters](ownership/closed-clusters.md) and [jumps](ownership/jumps.md)* |
| [restore-refusals](ownership/restore-refusals.md) | Why a restore stays closed beside the old cluster, and why the operator picks among copies |
| [jumps](ownership/jumps.md) | Only the operator makes the counters jump |
| [unconfirmed-routes](ownership/unconfirmed-routes.md) | Why a backup's regions are gaps to lookups |
| [vague-claims](ownership/vague-claims.md) | Bounding the memory of stores' offers without dropping any |
| [givers-tick](ownership/givers-tick.md) | How far a feed may follow a handover that the map has not confirmed |

## Placement

| Entry | Subject |
|---|---|
| [what-libraries-leave-out](placement/what-libraries-leave-out.md) | What Raft libraries and engines leave to a store |
| [placement-rules](placement/placement-rules.md) | Rules, cordons, the planners' lease, and repairs that take turns |
| [tenant-borders](placement/tenant-borders.md) | One rule for every tenant's border, and listing sizes and quotas |
| [unattended-planner](placement/unattended-planner.md) | Stores that keep crashing or fill with history, empty regions, and declined orders |
| [hot-spots](placement/hot-spots.md) | Sampling load, cooling stores, and counting regions at risk |
| [raftstore](placement/raftstore.md) | How a Raft store confirms all its leaders at once |
| [raftstore-alive-and-timely](placement/raftstore-alive-and-timely.md) | Why a live link does not make a timely peer |
| [storekit](placement/storekit.md) | A kit for stores that replicate, and what it costs |
| [second-store](placement/second-store.md) | The kit under another Raft library, from the manual alone |
| [placement](placement/placement.md) | Orders in the log, one planner, and the kit for storage nodes. *Partly superseded by [surveys](ownership/surveys.md)* |
| [roles](placement/roles.md) | Learners, lagging peers and swaps |
| [spreading](placement/spreading.md) | Missing labels, and a half-reported map |
| [majorities](placement/majorities.md) | Who judges whether a step leaves a region its majority |

## Capture

| Entry | Subject |
|---|---|
| [resolved-lag](capture/resolved-lag.md) | Where a resolved timestamp's time goes |
| [ingest](capture/ingest.md) | Why feeds collapse under heavy writes |
| [capture-protocol](capture/capture-protocol.md) | The protocol between stores and feed servers: keys, not regions. *Partly superseded by [capture-scans](capture/capture-scans.md)* |
| [capture-frontier](capture/capture-frontier.md) | A frontier whose tick costs the same for any number of regions |
| [capture-scans](capture/capture-scans.md) | A resumable stream, and one scan for all of the past |
| [store-safety](capture/store-safety.md) | Discarded history after a move, replaced stores, and timestamps after a restore |
| [attach-by-sum](capture/attach-by-sum.md) | Attaching a store at a time, by the sum of its keys; cutting shards once |
| [attaching](capture/attaching.md) | Attaching beside live events, and why a takeover stalled. *Partly superseded by [attach-by-sum](capture/attach-by-sum.md)* |
| [takeovers](capture/takeovers.md) | Where a takeover's time went, and a deposed store that still answers |
| [report-again](capture/report-again.md) | Why a takeover waited for late reports, and what it costs a region |
| [parallel-frontier](capture/parallel-frontier.md) | The roofline of attaching; zones that work side by side, and lanes by who waits; gated imports |
| [stopping-keys](capture/stopping-keys.md) | A key's order while its capture stops |
| [long-frames](capture/long-frames.md) | One pool for long frames from stores, in which slow ones give way |
| [ranks](capture/ranks.md) | Offers that carry their epoch and term; the stall under starvation; the cost of attaching. *Partly superseded by [heirs](capture/heirs.md)* |
| [heirs](capture/heirs.md) | Ranks alone lost writes, so offers are claims again, but for an heir to silent stores |

## Delivery

| Entry | Subject |
|---|---|
| [waiting-holds-nothing](delivery/waiting-holds-nothing.md) | Whoever waits holds nothing that another needs |
| [feed-handover](delivery/feed-handover.md) | Moving keys without a stall, weighing shards at the relays, and what gives way on a full link. *Partly superseded by [attach-by-sum](capture/attach-by-sum.md)* |
| [wide-crowds](delivery/wide-crowds.md) | One server for each wide subscriber |
| [whole-transactions](delivery/whole-transactions.md) | Changes in commit order, in bounded memory |
| [early-rounds](delivery/early-rounds.md) | Rounds as often as a budget of cores and packets allows |
| [full-link](delivery/full-link.md) | Pacing those who fill a link, and why it does not ship. *Superseded by [yielding-to-a-queue](delivery/yielding-to-a-queue.md)* |
| [yielding-to-a-queue](delivery/yielding-to-a-queue.md) | Subscribers keep a full link's queue short, and the relay goes first |
| [feed-overload](delivery/feed-overload.md) | Turns in a relay's queue, and moves during a backlog |
| [previous-values](delivery/previous-values.md) | Looking previous values up, several prefixes in one feed, and Debezium's format |
| [feed-fanout](delivery/feed-fanout.md) | Serving thousands of subscribers from one log |
| [feed-serving](delivery/feed-serving.md) | Credit in bytes, one memory limit, and history in pages |
| [feed-pacing](delivery/feed-pacing.md) | Turns for subscribers that catch up; why the resolved lag stays above 150 ms |
| [feed-network](delivery/feed-network.md) | Feeds on a full network. *Partly superseded by [feed-serving](delivery/feed-serving.md) and [full-link](delivery/full-link.md)* |
| [feed-shards](delivery/feed-shards.md) | Shards, leases and relays, against plain sharding by key; retention's wait. *Partly superseded by [feed-standby](delivery/feed-standby.md)* |
| [feed-standby](delivery/feed-standby.md) | A holder and a standby for each key; what wedged; what a feed server spends its CPU on |
| [feed-log](delivery/feed-log.md) | A log on disk, merged by key |
| [feed-history](delivery/feed-history.md) | History is merged from the stores, without the map |
| [feed-merging](delivery/feed-merging.md) | Subscribers merge the shards and leave a slow server, and what that costs a crowd. *Partly superseded by [wide-crowds](delivery/wide-crowds.md)* |
| [relays](delivery/relays.md) | Leaving slow relays, shared catch-ups, and what relaying costs |
| [feed-shapes](delivery/feed-shapes.md) | Changes on arrival or sorted, and one tier of servers or two. *Superseded by [feed-shards](delivery/feed-shards.md)* |

## Subscriptions

| Entry | Subject |
|---|---|
| [sealed-notes](subscriptions/sealed-notes.md) | A note is believed only where it was written |
| [kafka-trails](subscriptions/kafka-trails.md) | A Kafka sink writes only behind records that it has read back |
| [table-proofs](subscriptions/table-proofs.md) | What a commit to PostgreSQL proves |
| [sinks-prove-continuity](subscriptions/sinks-prove-continuity.md) | Every run of a sink proves that it continues its destination |
| [conditions](subscriptions/conditions.md) | A subscriber's saves carry their conditions |
| [http-consumers](subscriptions/http-consumers.md) | Named subscriptions over HTTP, and a feed server that acts for its caller |
| [table-sink](subscriptions/table-sink.md) | A PostgreSQL table that is always the range at one timestamp |
| [s3](subscriptions/s3.md) | Fencing a sink in S3, where a write can depend only on its own object |
| [sinks](subscriptions/sinks.md) | The order of sync, checkpoint and marker; fencing a frozen sink. *Partly superseded by [sinks-guess-nothing](subscriptions/sinks-guess-nothing.md)* |
| [groups](subscriptions/groups.md) | Workers that share a subscription; markers from several sinks |
| [sinks-guess-nothing](subscriptions/sinks-guess-nothing.md) | What a sink asks of its destination |
| [retention](subscriptions/retention.md) | Retention through second outages, fast clocks and restores; a limit on holds; the SQLite copy |
| [subscriptions](subscriptions/subscriptions.md) | Uptime in place of clocks, fencing tokens and store leases |

## Operating

| Entry | Subject |
|---|---|
| [shares](operating/shares.md) | A share for each holder |
| [revocation-gate](operating/revocation-gate.md) | One gate for revocations |
| [operating](operating/operating.md) | Metrics, the dashboard and backups that cost heartbeats nothing |
| [health](operating/health.md) | One verdict for status, dashboard and metrics; renewing certificates |
| [revocation](operating/revocation.md) | Which certificates a name stands for, and telling every server without polling |
| [kubernetes-rollouts](operating/kubernetes-rollouts.md) | Keeping a rollout from taking the majority away |
| [audit-log](operating/audit-log.md) | Where administrative calls and denials are logged, and summing up floods |
| [authorisation](operating/authorisation.md) | Knowing who calls and who answers, without failing open |
| [limited-certificates](operating/limited-certificates.md) | Certificates for a tenant's keys, and what an answer may show |
| [modules](operating/modules.md) | A module of their own for the public packages |
| [size-v8](operating/size-v8.md) | Why v0.8.0 is longer than v0.7.0, step by step |
| [release](operating/release.md) | A release that `go install` takes |
| [older-programs](operating/older-programs.md) | Three rules in place of the code that ran beside older programs |
| [manual](operating/manual.md) | What the manual keeps, and where the rest went |
| [dashboard](operating/dashboard.md) | What the dashboard may claim about a failing cluster. *Partly superseded by [health](operating/health.md)* |
| [settings](operating/settings.md) | Why a file or variable sets a flag only in the commands where it means the same |

## The simulator

| Entry | Subject |
|---|---|
| [simulated-stores](simulator/simulated-stores.md) | Simulated stores with no process in charge |
| [simulator-checks](simulator/simulator-checks.md) | Checking every answer without a second map |
| [feed-checks](simulator/feed-checks.md) | Checking 15 million deliveries a second |
| [feed-faults](simulator/feed-faults.md) | Making the simulator see a feed that stalls |
| [simulator-lateness](simulator/simulator-lateness.md) | Keeping the simulator on time |
| [simulator-stalls](simulator/simulator-stalls.md) | The simulator's own stalls on a bad day, and keeping it off the leader's cores |
| [cheaper-checks](simulator/cheaper-checks.md) | A cheaper coordinator and moves, and who goes first on one machine |
| [simulator-cores](simulator/simulator-cores.md) | Why `tenfold` and `takeover` are still void, and what cores of their own did for the workers |
| [simulator-cost](simulator/simulator-cost.md) | What the simulator costs, and why that could not be halved |
| [simulated-writes](simulator/simulated-writes.md) | What a simulated write costs, and how hosts keep history |
| [misleading-verdicts](simulator/misleading-verdicts.md) | Lost hosts, gaps behind undrained subscribers, and stuck ones that seemed current |
| [slow-servers-in-the-simulator](simulator/slow-servers-in-the-simulator.md) | Slow servers, lost zones and surges without privileges, and what they show |
| [storehost](simulator/storehost.md) | The parts of a simulated store host |

## Checking

| Entry | Subject |
|---|---|
| [full-machine-v9](checking/full-machine-v9.md) | Four runs that failed on a full machine |
| [leads-v9](checking/leads-v9.md) | Leads that the testers of the first fixes left |
| [record-v9](checking/record-v9.md) | The outside checker, on the first fixes after v0.8.0 |
| [fault-model](checking/fault-model.md) | Which losses cannot be avoided, and which could |
| [ownership-chaos](checking/ownership-chaos.md) | Ownership and recovery under a seeded mix of every fault |
| [old-cases](checking/old-cases.md) | The earlier bugs' cases and old clusters against version 6 |
| [ci](checking/ci.md) | CI in lanes of cores |
| [changed-tests](checking/changed-tests.md) | Whether the tests that changed along with fixes are as strict |
| [stalls](checking/stalls.md) | Tests that a stall of the machine cannot fail, and those that it still can |
| [independent-check](checking/independent-check.md) | The check from outside: its design, runs and findings |
| [last-record-v8](checking/last-record-v8.md) | The promises of v0.8.0, the check of each, and the runs on its final code |
| [outside-record-v8](checking/outside-record-v8.md) | Its runs on v0.8.0, and what broke |
| [narrowed-promises](checking/narrowed-promises.md) | What those fixes took from the promises |

## Measuring

| Entry | Subject |
|---|---|
| [hop-by-hop](measuring/hop-by-hop.md) | A heartbeat, hop by hop |
| [fleet-speed-v9](measuring/fleet-speed-v9.md) | Heartbeats on separate machines |
| [fleet-v9](measuring/fleet-v9.md) | Feeds and lookups through a takeover, on separate machines |
| [fewer-cores](measuring/fewer-cores.md) | A quarter of the cores taken away in a takeover, and the work that lateness adds |
| [speed-v9](measuring/speed-v9.md) | Takeovers, hot writes and crowds, against v0.8.0 |
| [cost-of-fixes-v9](measuring/cost-of-fixes-v9.md) | What the fixes after v0.8.0 cost |
| [cost-of-version-7](measuring/cost-of-version-7.md) | What the fixes of v0.7.0 cost |
| [baseline](measuring/baseline.md) | The first versions that passed, which later ones are compared with |
| [runs](measuring/runs.md) | The runs behind the published figures, failures included |
| [overload-runs](measuring/overload-runs.md) | The runs after the feeds and the request path were rebuilt, and what they found |
| [short-of-cores](measuring/short-of-cores.md) | The runs after the read path, the client and capture were made cheaper |
| [calls](measuring/calls.md) | Each call and command timed, and the gaps that showed |
| [separate-machines](measuring/separate-machines.md) | The redesigns of applying and feeds, with a machine for each server |
| [where-the-time-goes](measuring/where-the-time-goes.md) | The main job on one machine: each phase, each process, and the distance from the limit |
| [fleet-v8](measuring/fleet-v8.md) | Where the time goes at ten and twenty times the load, with a machine for each server |
| [feed-scaling](measuring/feed-scaling.md) | Feeds on 1 to 8 machines |
| [peers](measuring/peers.md) | Quarry beside etcd |
| [cost-of-fixes](measuring/cost-of-fixes.md) | What the fixes of v0.5.0 cost |
| [release-v8](measuring/release-v8.md) | The last runs of v0.8.0: beside v0.7.0 and PD, through each interface, and its upgrade |
| [figures-v6](measuring/figures-v6.md) | The figures of v0.4.0 to v0.7.0, and of early builds of v0.8.0. *Superseded by [performance](../docs/performance.md)* |
| [figures-8bd4cbb](measuring/figures-8bd4cbb.md) | What was published for 8bd4cbb and 5e95b76: targets, peers, single calls and fleets. *Superseded by [performance](../docs/performance.md)* |
| [fleet](measuring/fleet.md) | Runs on many machines, and what they changed. *Superseded by [fleet-v8](measuring/fleet-v8.md)* |
