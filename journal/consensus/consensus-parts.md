# Breaking up the consensus core

## The problem

`core.Core` had 131 methods. Its state was already grouped into structs, but any method could reach
any field: recovery set the election's timer, and the election ended the proposals' grace period.
Nothing showed who depended on what.

## The choice

Each concern is a type with its own state and pointers to the parts that it uses. `newCore` builds
them in an order in which those pointers only go backwards; the few calls that go the other way are
function fields. `Core` keeps 41 methods, which are its public calls and the routing of events. The
largest part, `snapshots`, has 19. The package grew from 3,264 lines to 3,729, mostly declarations.

Two cycles had to be cut. Recovery schedules campaigns, and the election asks recovery whether it may
vote: that rule became `voteGuard`, which one writes and the other reads. The election also held the
times at which replicas were last heard, which half the package needs: that became `failureDetector`.

Not built: a package for each part, which would have exported nearly every name; and parts that
return lists of effects. The library's `Ready` must be drained in the middle of several steps, so
effects would have changed their order, and the check below would have been lost.

## How we know that nothing changed

The simulation sums the time and order of all its events into a fingerprint. For 1,000 seeds it is
the same before and after. 10,000 seeds pass, and the three bugs planted in this package are caught.
Messages between replicas are JSON, so renamed fields keep their old names in tags, under a test.

`BenchmarkCommit/depth=4`, on a memory disk and a shared machine, allocates the same (273 an entry).
Its p50 could not settle whether the time changed. In 12 alternating pairs the new code was slower in
11, typically by 0.01 ms; in 12 more the medians were 0.204 ms against 0.202, with ranges of
0.184-0.256 and 0.171-0.273. In one profile of each, `Core.Do` had 15.1% of the samples against 16.7%.

## Names in earlier entries

| Was | Is |
|---|---|
| life | incarnation |
| ask, answer | recovery request, recovery response |
| admitted; the fence; the floor | fenced; the fencing term; `minLog` |
| suspicion | a silence that timed out |
| patience | the quorum timeout |
| turn | stagger |
| lane | queue |
| handover; transfer | leadership transfer; sending a snapshot |
| a round of reads | `ReadBatch` |
| pulse | read probe |
