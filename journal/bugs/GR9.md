# GR9: slow clocks can be set right unnoticed

**Found by** a model acting as a tester, in the fix of [GR3](GR3.md).

**How it shows.** Most replicas' clocks are slow, and are then set right. If nothing records that, a feed from a time of day in that period misses writes.

## As the leader changes: fixed

**Cause.** Only stamping compared the clocks with the time that a replica kept, and a follower dropped its doubts at once. So only the leader knew, until its next tick.

**Fix.** Every replica compares them at each ping, and at each entry. A follower keeps a doubt until it has applied three more ticks, and tells of it if it leads by then.
Keeping it for good would be simpler, but a follower whose machine had slept would have every earlier time refused when it came to lead, days later.

**Cost.** It still does if it leads within 3 s of waking. So may a restart in which fast clocks are set right, since the log's last entries then look like a jump.

**Tests.** `TestAFollowerNoticesThatSlowClocksWereSetRight`, `TestANewLeaderTellsOfAJumpUnlessTheLastHadTimeTo` and, on real processes, `TestNoFeedStartsFromATimeAtWhichClocksWereSlowThoughTheLeaderDies`.

## Still open

- **While the replicas that go on to lead are stopped.** Clocks that are a minute slow and are set during a restart leave the same log and readings as right clocks and a restart that took a minute longer. The only safe rule refuses every earlier time after each restart of all, with right clocks too. `go run ./test/known GR9` shows it.
- **By slewing.** Linux slews the monotonic clock too. Its raw clock would show a fast slew, such as chrony's 8%, but not ntpd's 0.05%, which is no more than a crystal may be off. That was not built, since no test here may slew the machine's clock.

Both need most voters' clocks to be wrong, and until they are set nothing in the cluster can know that. A start from a timestamp is never affected.
