# Rules, cordons and the planners' lease

## The problem

A trial with stores that replicate by Raft could not do an operator's jobs. A store's leaders were moved off for a reboot, and the planner gave 96 of 103 back in 2 s.
A tenant's five copies were cut to three. 101 regions that were split ahead of an import became 2 in 8 s. Disks of 40 and 160 GiB got equal bytes. All that the planner knew
was in its flags, and died with it. The options below were weighed by argument, and only the chosen ones were built.

## Rules

| Choice | Option | Verdict |
|---|---|---|
| Overlaps | Priorities and groups, as in PD | More to learn, and a tie is still possible |
| | None allowed | A hold against merging would have to repeat each tenant's labels |
| | **Each setting comes from the narrowest rule that has it, and a tie is refused** | The flags become the widest rule, and a scatter is a rule with an end in time |
| A rule and a flag disagree | The flag wins | A planner that was started with `--peers 3` would cut a tenant's copies |
| | **The rule wins** | Other flags do override saved settings, for that process alone. Saving them would let a standby's restart undo an operator's change |
| No right store can replace a lost peer | Wait | The rule would cost a copy |
| | **Use any store** | So required labels are no promise of residency |
| A plan is older than a rule | Refuse all its orders | Rules that change every second would stop repairs |
| | **Refuse or cancel only those that leave fewer peers, and refuse merges** | The plan ends after its first round |

A region that a rule's end cuts through loses no peer, and gains only those that all its keys need, until it has been split. Regions with a number of their own are left out of
"as many as most have". Rules with the same labels share one table of stores, and a region has only the number of its piece of the keyspace. Heartbeats see none of this.

## Cordons

A drain ends the orders that are about to bring its store a region. A cordon lets them finish, since one that ends half way leaves a peer too many, and the command waits for them.
It also waits for a healthy majority without the store. Otherwise a loop of reboots would stop the next store while the last is still catching up.

## The lease

It lasts four ticks of uptime, so no clock or outage counts. Each order and cancellation carries the lease's number, and is checked as it is applied. A planner that is frozen
between its last renewal and its order is therefore refused. A single plan could have taken the lease from the running planner, but two drains side by side would then depose each other.

## Repairs

When one store of twelve died and an empty one joined, all 90 repairs went to the new one, and took 18 s. Stores now take turns, each with one `--store-limit`: 4.5 s, against 4.4 s with no new store.
The new store gets 9 of them, and is filled afterwards, so about as many bytes again are copied.

The first attempt kept repaired regions out of all evening in that plan. After the loss of a zone that is most regions, so their leaders were left for another plan.
Now a plan whose repairs queue copies nothing to even out, and still evens out leaders.

Two more of the kind were found beside simulated stores. Those hold at most four peers, so a rule for five was declined in every plan, used up the whole rate, and nothing else moved for 40 s.
Declined moves now go last. And a region larger than the limit needs idle stores, so less urgent moves of its plan now stay off the stores that a repair or drain waits for.

## Speed

`BenchmarkPlan`, 2 million regions on 600 stores, without the scan. One run each, on two cores of a busy machine.

| | At the default 100,000 moves | With no limit | With no limit, before each store's level was cached and the list of changes sized ahead |
|---|---|---|---|
| Even | 0.20 s | 0.20 s | 0.28 s |
| 60 stores join | 0.29 s | 1.4 s | 1.5 s |
| A zone is lost | 0.94 s | 3.1 s | 3.6 s |
| 1,000 rules that are met | 0.62 s | 0.68 s | 0.53 s |
| 1,000 new rules, 1.7 million moves | 0.67 s | 7.2 s | 8.8 s |
| The same, with their stores full | 0.78 s | 4.2 s | |

Before rules, [the second and third](spreading.md) took 0.8 and 1.9 s with no limit, though not in turn with these runs.

`bench/placement/beside` ran `rated` for 45 s on 32 cores, in turn without a planner and with one. It starts the replicas itself, without cores of their own, and two feed servers. Every run is void.

| | No planner | A planner with 1,000 rules, and one more plan on the way |
|---|---|---|
| That plan, with its scan | | 1.5, 1.6, 2.2 s |
| Heartbeat p99, worst window | 100, 42, 47 ms | 79, 61, 95 ms |
| Heartbeat p99, whole run | 52, 17, 22 ms | 31, 35, 45 ms |
| The simulator's p99 lateness | 11.9, 4.4, 5.8 ms | 8.8, 11.9, 15 ms |

One of those runs counted 1,238 wrong answers. The planner had been started before the load, and the simulator's checks are told of no change from before then. A pause of 6 s at that place
gave 3,060 on a small map, and none once the script waited for the load. The last check of the map was skipped in all three, since orders kept changing it, so halted stores now decline them.

The script now lets the simulator start its usual cluster, so that replicas have their own cores. The planner starts with them, before any check does, and makes about 195 moves a second. These are full runs on 32 cores. None had a wrong answer.

| The 1,000 rules are saved | Heartbeat p99, worst window | The simulator's p99 lateness, valid to 2 ms | One more plan |
|---|---|---|---|
| No planner, for 30 s, in turn with the next row | 24.7, 18.2, 13.7 ms | 4.45, 2.96, 2.38 ms | |
| In the load's first 10 s | 30.7, 23.3, 18.4 ms | 4.86, 3.22, 2.58 ms | 2.8, 1.5, 1.4 s |
| Before the load | 17.5, **11.5** ms | 2.38, **1.94** ms | 3.5, 1.6 s |

The machine's host had other tenants, and the runs without a planner were void too. In the two quieter runs of the second row, the first window was the worst: a thousand commands were started in it, and
each changed rule ends a plan, so the planner scanned the map without pause. Those two costs were not timed apart.

## Left as they were

- **[PL18](../bugs/PL18.md).** Ended orders now say that they were for evening out, so a plan could refuse to undo one. But a return is right once sizes have changed, and only a timer could say when.
- **[TD10](../bugs/TD10.md).** A saved rule for all keys ends it. With none, dropping the peer would still rest on a guess.
- **[PR1](../bugs/PR1.md).** A repair could wait for a size, but a store need never give one.

## What a second tester changed

A model that had written none of this followed the manual on nine example stores that shared one disk.

| Seen | Cause | Chosen, and what was not |
|---|---|---|
| A scattered range never came to rest: one of ten regions reached `conf_ver` 248 in under three minutes | Each store's capacity is what other programs leave it, so it wavers. Any gain above zero moved the odd region to whichever store was largest | A move must gain half a region, or the tolerance if that is more. Applied to equal capacities too, the tolerance left 31 regions where 30 are possible, so there it is not |
| A store stayed at five times the mean load for 90 s | Scattered regions were kept from every later pass, cooling too | They are cooled, and scattering gives no lead to a store without room for load. That needs no memory of what was cooled |
| `quarry scatter` could wait for moves that the running planner's flags forbid | It judged by a plan of its own | It also ends once three of that planner's plans in a row have no such move. Publishing `--spread` would have left the other flags |
| Dropping a rule of five peers that covered most regions gave five to all | The usual number was counted again with them | The usual number raises no region above three. A region that has five still has a lost one replaced. Saving a default rule at the drop would have missed rules that expire |
| The simulator counted wrong answers beside a planner that began before the load | Its checker threw away what stores reported until then | It keeps that for the start. One early split gave the same message, and gives none now |

In 800 modelled clusters with random rules, cordons, drains and noisy load, no region was left with fewer than three peers. After twelve minutes, three still made more than five moves in four minutes, and the most was nine.
Keeping scattering from stores that had lately been cooled made that four clusters, so it was left out.
