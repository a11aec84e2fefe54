# Promises that v0.5.0 narrowed

A model that wrote none of the code compared the manual of v0.4.0 with today's. Each of these is the price of a fix, and the manual states it. None has been shown to be unavoidable.

| v0.4.0 said | Now | So that |
|---|---|---|
| An outdated report comes back with what the map holds | Not past 1 MiB of those in one answer | Answers are bounded |
| A store's allowance limits how fast it adds to the map | It also [limits what it holds](../../docs/guarantees.md#departed-ids), to about 6 million regions | One store cannot grow the map without end |
| A subscription expires at most 2 s late | 5 s more after its TTL was shortened | Its subscriber can learn of that first |
| A feed server that is cut off sends its subscribers away | One that has lost only its peers keeps some | They are not passed back and forth |
| A feed server's disk stays within nine eighths of `--log-disk` | Slow frames are outside it | Slow stores hold no shared memory |
| A process at the same address fences the last at once | Not with an `admin` certificate, or a record from the list | A tool stops no healthy store |
| Keys that were given up are made anew | Those that the map cannot place wait while any store is down | A live copy is not overwritten |
| A region has one order | [A second](../../docs/placement.md#orders) beside a cancelled merge | A dead store's order stops no repair |
| The planner mends the count of peers | An extra one stays [without `--peers`](../../docs/placement.md#the-planner) | It drops no copy that is wanted |
| A renewed certificate needs no restart | It does if it [keeps none of the old hosts](../../docs/operations.md#renewing-certificates) | A wrong file breaks no server |
| `watch --until` takes a time or a duration | Not one from when timestamps led the clock | It misses no write |
| A `storenode` can start on an empty disk | [Only under a new ID](../bugs/TX6.md) | Feeds learn of the loss |
