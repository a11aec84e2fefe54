# KC13: status misses a dead store that takes no orders only after 30 s

**Found by** a model that read the project's own notes.

**How it shows.** Such a store dies, and status says "Healthy." for 30 s.

**Cause.** It has promised no period for its reports. For those 30 s, the replicas hear just what they would from a live store with one region.

**Open.** No verdict from the replicas can be right for both. [The options](../operating/health.md#two-more-ways-to-be-wrongly-healthy) stand. A store that takes orders is missed after two of its reports.

**Test.** `go run ./test/known KC13`.

## What no rule can tell apart

In one history, the store reports its one region, and its machine freezes. In the other it lives, and has nothing to send for 10 s, or for longer while it retries. The replicas get the same bytes until its next heartbeat.
A closed connection does not tell them apart either: a live store may connect for each report, or share a gateway's connection. One that leads no region sends nothing in either history, for good.

## A second reading

Another model tried to break the argument, on paper. It holds: any shorter limit calls some live store dead, unless stores promise a period, which is what taking orders does.
