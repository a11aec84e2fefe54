# What the region tree remembers, and what it refuses

From cluster version 5 a split is [judged whole](../bugs/MA5.md), a repeat at counter 0 [is heard](../bugs/LE5.md), and a higher counter
no longer lets a second leader into a term: a store serves once it is told *saved*, so two must never be told that in turn.

## Gaps and departed IDs

For one key the version only rises, so a gap keeps the version that last covered it. That alone
does not keep a lookup by ID from going back. An ID can wander: it owns `[a,c)` at version 4, merges,
splits, and owns `[c,z)` at version 6. If the map still has `[a,c)` at version 1 when the ID is
evicted, its late version-4 report meets no obstacle. So the tree also remembers each departed ID.

One number is enough, the version at which it left. A report at that same version has the same
range, all of which is now covered or floored at that version or above.

## Bounding that memory

At 415 merges a second exact tombstones cannot be kept for ever, and every replica must drop them alike.

### The first design, and a wrong conclusion

Cluster version 1 forgets. A round ends when every span has been reported in it, which takes one parity bit a
span and a counter, and a minute has passed; IDs are kept for the round they left in and the next. A fixed time
was wrong while any region is silent, and the oldest "last heard" time needs a scan or a heap. A gap inherits the
bit of the region it was cut from, or the short-lived gaps of late splits would nearly always hold a round open.

It had two faults. One silent region or gap stopped all forgetting. And an out-of-date report counts for a round
like a fresh one: region 9 has `[,c)` at version 1 and its heartbeats are late; region 1 takes those keys, moves to
`[c,)`, is saved there at version 6 and is evicted; 9's heartbeats end two rounds; 1's late report of `[,c)` at
version 4 is saved.

I wrote here that no map of bounded size can close that. The argument was that the map must tell any set of N departed
IDs out of 2N from any other, which takes about 2N bits. That much holds, but **the conclusion was wrong**, twice over.
Departed IDs are not any set: they are the allocated ones less the live and the unused. And I took refusing a
live region to be final, though its store can answer by raising the version.

### Options

The histories are those of `TestNoIDReturnsAtAnOlderVersion` with `-histories 100000`: three possible boundaries, merges into either
neighbour, and whatever the map holds goes on reporting. The usual random histories are too mild: in 5.4 million messages
no ID returned even with no memory of IDs at all.

| Option | An ID's version fell in | Asks of existing stores |
|---|---|---|
| Forget after two rounds (version 1) | 67 | Nothing |
| An ID keeps one key for life | Not built here; none in the search that reported the fault | Another way of merging. 89,722 of these histories, all within the documented rules, break it. The map cannot check it, so a store that does gets no warning |
| A report of an ID that is not in the map shows that its epoch was confirmed after the oldest departure remembered | The same | A new field, and a confirmation of leadership, from every store. Until then each new ID, and so each split, is refused or unprotected |
| **Compact old tombstones into runs** | 0, and no live region was kept out | That IDs come from `AllocateIDs` |
| The same, compacting at once into two runs | 0, but a live region was kept out in 56 | A higher version from that region |

Runs ship. A run has the highest version among its IDs, so it never lets an old report in, whenever it is made. What can go
wrong is that it keeps a live region out, and the rest of the design makes that rare:

- **Rounds stay, without their clock,** and only say when compacting is harmless. If one is held open, a tombstone waits for as
  many others as the map has spans. A fixed number is not enough after a restore, when one round of heartbeats evicts most of the map,
  live regions included: `TestLiveRegionsReturnToAMapThatIsFarBehind` fails with one.
- **A region that left a gap behind** is probably the silent half of a split, and waits in a second queue.
- **A run spans live IDs,** which are never looked up in it. Otherwise there would be about a run for each region.
- **A run spans an unused ID only past 2²⁰ runs,** lowest first, because stores take IDs ahead of use. Stores that make up sparse IDs
  get there after a million merges, and some of their new regions are then outdated. I chose that over an older epoch.

A region that is kept out is told the floor. Raising its version above it is the second option's confirmation, asked only of that region.

`BenchmarkChurn` has 200,000 regions, a lasting gap, and one ID in a hundred unused. One run each, on a busy machine, of 5 million
splits and merges, which is over three hours of the rated load:

| | Records kept | Snapshot | A split and a merge |
|---|---|---|---|
| Version 1 | 10,000,000 | 55.7 MB | 8.9 µs |
| Runs | 314,441, of which 48,905 runs | 11.9 MB | 10.9 µs |

Compaction takes two steps for each reshape and 64 for each entry, so a mass eviction, or what version 1 piled up, drains
without a long hold. My first version ended a round whenever it could, which made the state depend on how reports were
grouped into entries. Now a round ends only when there is something to compact.

### Version 3: runs that shut honest stores out

Two of the choices above were wrong. Joining runs past 2²⁰ let one store's made-up IDs cover IDs that were yet to be handed out, and
ordinary unused IDs got there too, in 45 minutes to 3 days. And raising the version was no cure, since a run's version rises with every tombstone that it takes in.

| Option | Trouble |
|---|---|
| An exact version for every ID, with no runs or cycles | 13 billion a year. Even at a byte each it is too much |
| Drop a tombstone once the map has seen all of its ID's lives | The map cannot tell: a merge's version says nothing of the lower half's history |
| A window of exact tombstones by count alone, with no cycles | 2 million exact ones on every map, and a sick store flushes them in a minute |
| A window for each store | A wide report reserves its tombstones' places before it knows their leaders |
| **Never join across unused IDs, and pack the runs** | Memory grows with the stretches left unused |

Telling used IDs from held ones needs that memory, whatever the design. Runs and cycles stay in any case, since logs of version 2 must replay. So this
removed a rule and no code. A run went from a 32-byte item of a B-tree to 7.5 to 7.9 bytes of heap, in blocks of up to 48, and adding one takes 1.3 to 1.4 µs (3.5 for random IDs).
A bitmap would be smaller only where more than about one ID in sixty is unused, and was not built.

- **The silent half of a split** stays exact while a gap has its floor. Gaps are counted by floor, which needs nothing in a snapshot and no keys in a tombstone.
- **A refusal by a run** writes an exact tombstone, so that the floor told is the floor to pass.
- **Entering version 3** cuts out of the runs every ID that the counter can still hand out. Earlier ones may have been used, so they keep their floor.

What remains is a region that wandered wholly away from its keys, unreported. Only its exact version can tell its report from a late one, so it has to raise its version.

A reset now marks its gap, and tombstones are waived on marked keys. The mark passes to whatever fills them and goes with the second report there, which answers the
objection under "Wrong reports". It is a bit beside the time last heard, so a heartbeat clears it for nothing. Dating tombstones and keeping a list of
reset ranges would be exact, but a run has no date.

Runs are kept for good, and there is one for each stretch of IDs that were taken and never used. Each takes about 8 bytes
of a replica's heap and 4 of its snapshot. A year of the rated load has 13 billion merges:

| Stores leave unused | Runs after a year | Heap | Snapshot |
|---|---|---|---|
| Nothing | 1 | None | None |
| The rest of a batch at each restart, and all 600 restart daily | 220,000 | 2 MB | 1 MB |
| One ID in a hundred, singly | 130 million | 1 GB | 0.5 GB |
| Every other ID | 13 billion | 100 GB | 52 GB |

These are worked out from `go test ./internal/replica/regiontree -run '^$' -bench Runs -benchtime 2000000x`.

### Version 4: an allowance for each store

One store that made up IDs grew every replica by 1.2 GB an hour. Leaving gaps, splitting without end and long keys did the same.

| Option | Trouble |
|---|---|
| Take only IDs that were handed out | A sick store can take real ones and use every other. Stores that bring their own would break |
| A limit on the map's runs | Refuses everyone for one store's fault |
| Charge the store that evicts a region | A merge of the sick store's regions charges the healthy one |
| A limit on the regions that a store leads | Misses gaps, keys and runs |
| **An account for each store, charged when a report adds a span or an isolated ID** | It must fall with time, since one store splits what another merges. So the bound is 1 GiB and 1,000 bytes a second. Version 5 adds [one on what the store holds](../bugs/KB17.md), and lets it [regain what it has lost](../bugs/TT2.md) |

An isolated ID costs two more lookups, so it is looked for only once there are 65,536 runs. The first load of a map, where nearly
every ID is isolated at first, never pays. Writing the tests showed one more way to grow: one gap kept any number of tombstones with its floor exact.
Those are now limited to the number of spans.

A reset removed its own regions without tombstones, so a late report of one got in on other keys at an older version. They now get
tombstones like any other, which the reset's mark waives on their own keys.

## An unchanged counter

A report equal in order to the one held, but with another size or leader, was answered *saved* and dropped.

| Option | Trouble |
|---|---|
| Store it | A late repeat of the first then undoes the second, though both were acknowledged |
| Refuse it | A gRPC store that never sets its counter never gets a size in again |
| Ships: refuse it, but store a size at counter 0 | Such a store's late repeat does win, until its next heartbeat. Nothing could order the two |

Another leader at the same term and counter is always refused.

## Wrong reports

No rule can refuse every wrong report, since a merge of everything at the next version is also what an honest store might
say after an outage. So the limits only keep numbers away from the ends of their range, and the cure is `reset-range`.

- **Terms and counters** have only an absolute limit, 2⁶², because a store may use its clock for them.
- **A limit on each jump of version** lets a store creep: at 2³⁰ a report and the rated load it reaches 2⁶² in six hours. So jumps are measured
  from one trusted version, which a report raises by 1,024 at most. It is one number, and needs no walk. 2³⁰ covers a backup that is
  15 days old with every split and merge of the rated load on one key.
- **A limit on each region's size** alone would have to be 4 GiB, for 2³² spans to fit in 64 bits. So regions under 2 GiB are free, and
  larger ones count against their leader. One store can then fill at most about half of the total; it takes some 480 together to fill the rest.
- **Wide merges are not refused,** only logged.

A reset also clears the gaps beside its range: a wrong report that cuts through a region leaves a gap whose floor is that region's own version,
which would keep it out. Version 2 drops every tombstone, because they hold no keys and the owners' are among them. I considered waiving tombstones only
for reports that land in the reset gap, but a late report that fills the gap first would shut the owner out again. One entry takes 1,024 spans:
2 million regions took 1,954 entries, with a median of 0.5 ms and a p99 of 2 ms on a busy machine.

A short heartbeat took 91 to 114 ns in the tree before these rules and 89 to 118 ns after, in six alternating runs on a busy machine
(`BenchmarkMap`, 200,000 regions). A split and a merge took 6.0 to 8.3 µs before and 7.0 to 10.4 µs after.

## Smaller decisions

- **Pieces are applied one after another** in one hold, by the code that applies heartbeats, so
  heartbeats alone lead to the same map by construction. The one difference: an unmeasured piece takes
  its ID's size first, because an earlier piece may evict the parent.
- **The same epoch with other peers is invalid**, like the same version with another range. A short
  report relies on an ID and epoch fixing both.
- **Only the map's total is checked for overflow.** Every range's and store's sum is a part of it.
- **Version 1's rules stay** until the cluster is upgraded. A digest taken at 8bd4cbb holds the tree to them, snapshots included.

## Can the tests fail?

The naive model (`internal/replica/regionmodel`) agreed with the tree at the first run, and for 200 seeds,
which proves little until faults are planted. Each of these was caught:

| Planted | By a scenario | Against the model |
|---|---|---|
| A gap forgets its floor | yes | yes |
| Gaps with different floors are joined | yes | yes |
| An equal version may evict or fill | yes | only when stores lie |
| No memory of departed IDs | yes | yes |
| IDs are forgotten on a timer | yes | yes |
| IDs are forgotten a round early | not tried | yes |

The last three were planted in version 1, and needed the search for returning IDs. Of four faults planted in the compaction, two
passed at first, as that search is too small for them: a run that takes the last version instead of the highest, and an earlier
tombstone that hides a later run. Each now has a test.
