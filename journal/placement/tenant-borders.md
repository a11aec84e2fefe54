# One rule for every tenant's border

**Problem.** A size counts whole regions, so a tenant's is exact only between borders of its own. Only a rule kept a border, a cluster has 4,096 rules,
and somebody had to save one for each new tenant. In a trial an empty tenant was billed 16 KiB. The planner cannot list the tenants: only stores have keys.

**Chosen.** A rule says how keys name their tenants. Between two tenants lies a region that should be empty. When such a region reports any keys, the
planner orders a split that names the prefix and the separator, and no keys. The store's library finds the tenants with one seek each, and hands `Obey` an ordinary split.
So a store adds one function, which lists keys. Whether a size is exact can be seen from the map alone, and no store is polled.

| Option | Why not |
|---|---|
| Borders only at the tenants' starts | Half the regions, but a new tenant inside a neighbour's region would show nowhere |
| Splitting in the middle to learn a key | It needs nothing of stores. But it misses a tenant of one key, takes 14 heartbeats for 10,000 tenants, and with a mistyped separator would split down to single keys |
| Reading keys through a feed's contents | The planner would need feed servers, and would read every value |
| Sizes by prefix in heartbeats | It costs every heartbeat, and the log |

None of those was built. One split has at most 256 tenants, picked at even distances, since larger ones delay heartbeats. The pieces are split in the next round.

| 10,000 tenants in one region, on three busy cores, one run | From the planner's start until every size was exact |
|---|---|
| `examples/node` | 7 s, with 251 splits in the second round |
| `examples/raftstore` | 17 s |

That is `go test ./test/stores -run OneRuleGives -tenants 10000`, read from the planner's log.

**The list** comes from the size index. It finds tenants by their bytes: the next one that holds anything has the next byte. One that is over a quota of *n* bytes has the byte that lies *n* further on,
or starts later still. So stores that ask for those over their quota cost one look for each quota's worth of data, however many tenants there are.

A piece of a split keeps the size of the whole until it is measured, which would put a small tenant over its quota. So the index counts unmeasured regions in its sums, a tenant's are left out, and its size is given as a lower bound.
At first only those at a tenant's ends were looked at. A model acting as a tester then got a wrong "exact", a wrong "over quota" and a tenant that vanished from the list, with a store that reports pieces unmeasured.
It found no wrong size in 5,000 lists while stores, planner and leader were killed.

**What failed.** With names of 16 KiB only one tenant fits a split, and taking the first made 40 rounds of 40 tenants. It now takes the middle one, and needs 6.
