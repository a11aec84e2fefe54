# A survey's answers stay on the leader's disk

**Problem.** The manual allows a survey 8 GiB of answers, and gives a replica 2 GiB. The rated map's 6 million copies took 3.5 ([JL8](../bugs/JL8.md)). A restored cluster cannot open without a survey, so refusing a large one is no way out.

| Option | Outcome |
|---|---|
| Share one record among a region's equal copies | By arithmetic about 600 MiB at the rated size, and no bound: copies with no leader differ |
| Pack the claims in memory | By arithmetic about 500 MiB, and 8 GiB at the limit |
| Plan each stretch of overlapping claims by itself | One old copy of the first region overlaps all others, so the stretch is the whole map |
| Map a file into memory | The kernel would bound it, but a sort would thrash, and a disk's error is a signal |
| **Sort on disk, and plan in passes** | Chosen. Memory is 32 MiB for the sort, a byte or two for each claim, and the ranges that have no owner |

Every rule of a plan looks only at claims that overlap, so a pass in key order needs one open claim for each store. What a pass finds is kept as a mark for each place in that order.
Grants come from one more pass beside the spares. An ordinary survey takes two passes, and one with copies that lack a leader up to a dozen.

Claims are lent, so that a pass makes no garbage. Package `plantest` lends them from one buffer, so the earlier tests and the model of surveys fail if the plan keeps one.
The old and new planners gave equal plans for 150,000 random sets of answers, with spares, picks, leaderless copies and swaps.

The files are compressed with S2, for its checksums as much as for room: a plan made from some of the claims would grant away keys that have owners. Any error in any pass voids the plan, and the stores answer again.
Each store has its own file, so one that keeps beginning its list again leaves nothing behind.

| JL8's case, all on four shared cores | Leader's peak | Elections | Survey |
|---|---|---|---|
| v0.8.0, on eight | 3,489 to 3,762 MiB | 1 | 40 to 48 s |
| On disk | 1,319 MiB | 1 | 38 s |
| And one page decoded at a time | 899 MiB | 0 | 30 s |

The middle row was a wrong guess that the claims were all of it: 600 pages that are decoded at once take every core, and the leader hands over as slow.

**Left.** The outcome is still in every replica's memory, up to its limit of 512 MiB, beside the last one. Two surveys in a row that each granted 4 million ranges, on the rated map, took the leader to 1,581 and then 1,938 MiB.
