# Retention through outages, fast clocks and restores

Each fault here was reproduced at 5e95b76 with real processes, by the tests in `test/retention_test.go` and
`test/named_test.go`. Options were weighed by argument, and only the chosen ones were built.

## A second outage

With a cap of 12 s, a store that failed 6 s after another was given up after 7.9 s. Progress is a summary, and
the first store's ranges hid the second's twice: in the 64 that are listed, and before that in the frontier, which
joins marks. The replicas then took "nothing listed is still awaited" for "everything is captured".

| Option | Verdict |
|---|---|
| List more ranges, or their timestamps | Only moves the limit: a store has thousands of scattered regions |
| Never give a range up, and trail by the cap while any lags | The least code, but one unowned key would make every store keep seven times the history for good |
| **Replicas hold at the cap until the shard's holder itself leaves the range out** | Chosen. A stale or coarse report can only make retention late |

The holder learns from its lease what is given up, and the frontier counts those keys as healthy before it joins any.

What is captured is not always what can be delivered, so progress also stays [where subscribers wait for history](../bugs/SU8-LE17.md).

## Timestamps are not time

While timestamps are ahead of the clock they rise only by one for each that is asked for, so "a second before" in
timestamps can span hours. With a floor 30 minutes ahead, the point never moved in a 40 s test. Three places did that
sum: the margin below what is captured, the line between healthy and lagging keys, and where a capture starts. They now use
sampled timestamps. I took the third for harmless until a test restarted a feed server while a store was
down: its keys started before the cap, and were given up after 5 s of 12.

## A long ResolvedEvery

A subscriber resumes from its last resolved timestamp, which retention passes if it is a window old. Capping the
interval at part of the window would not do: in an outage of all feed servers, retention stops only a second
before it. So the Go client asks for one twice a second and thins them itself, and gRPC messages carry `after`.

A subscriber with a TTL of 1 s kept its subscription through six frozen leaders of six, so new leaders give no grace.

## Restores

The lost cluster's last retention point cannot be known, nor can its checkpoints.

| Option | Verdict |
|---|---|
| Raise the point to the restore, less a window | Safe, but expires every subscriber if the restore takes over ten minutes |
| Skip what stores have discarded, since the checkpoint had passed it | A silent gap if the subscription was dropped or expired after the backup, and the restored state is the same either way |
| **The subscriber says how far it got** | Chosen. Only it knows |

One that fails reports so in its last save. Its hold lasts a window more, since a supervisor will restart a subscriber
before a person can give it a timestamp. Clients that report nothing are bounded by their TTL, which
starting and stopping no longer renew. The subscriber's word does not show that its history is whole: see [store-safety.md](../capture/store-safety.md#after-a-restore).

## Uptime through elections

A leader counted a second of its own before each tick, so with a new leader every 0.7 s a TTL of 2 s had not ended after 12. Now every replica
counts the time in which it knows a leader, from the last tick that it applied. A tick names the uptime that it follows, so two leaders cannot add the same second.

## Saves without a token

They now only create, or change a TTL or an owner. Listings no longer show the token either, since two
consumers that each sent back what they had listed would both have passed.

## The copy

A token fences the checkpoint, not the consumer's database, so the example keeps its own claim there and checks it in
each transaction. A timestamp on each row would also be safe, but needs tombstones for ever and shows states that never
existed. Staging changes until they are resolved writes each twice: 37,000 random changes a second with SQLite's
default cache, and 47,000 with 64 MiB, on a busy machine. The shell loop did 30.

## A limit on holds

One subscriber with a TTL of ten years kept every store's history, while status said "Healthy".

| Choice | Option | Verdict |
|---|---|---|
| What is bounded | The TTL | A subscriber that saves and never moves holds as long |
| | **The checkpoint's age** | Whatever the cause |
| The age | Now less the checkpoint | A wrong clock, a raised floor or a long outage would expire them all at once |
| | **Uptime since a later timestamp was reached** | One sample a tick, thinned to 1/128 of its age and dropped behind the retention point. It is never too long |
| At the limit | Drop the subscription | Its subscriber would hear "not found", and one that had only failed to save would lose a place that is still good |
| | Stop the point at the limit | Stores keep that much for as long as the subscription lasts |
| | **The checkpoint stops holding** | Nothing is marked. Once the point has passed it, listings say "expired", and the feed ends as any expired one does. Parts go one by one |
| The default | A day, as TiCDC's | That is the default TTL, and the manual's example has two |
| | **72 hours** | Status and an alert name it from 36 |

An upgraded cluster has no limit, and status names a subscription that passes 72 hours there. Samples begin at version 8, so a limit that is set later counts from the upgrade.
A new cluster can write its first entries at version 7, before its leader has heard from each member, so "new" is under 3 s of uptime.
A setting that would expire a subscription at once names it, and needs `--yes`. A window that is longer than the limit takes its place, so a program that sets a week's goes on working.
