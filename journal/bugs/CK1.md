# CK1: one clock that starts years fast leaves timestamps years ahead (open)

The saved leads have since been replaced by [a majority's time](../consensus/quorum-time.md).

**Found by** a model, from a lead in [TT1](TT1.md).

**How it showed.** A replica started with its clock 5 years fast, which was put right within seconds. As a follower it did no harm. If it led meanwhile, timestamps stayed in 2032.
So they did if it was the survivor of a forced recovery, and had not heard some lost member since its start.

**What still held,** on real processes after such a leader: the order of timestamps, `After` with a timestamp, a named subscription and its expiry, a retention window of 5 s, a node's restart, a new node,
and a restore with the nodes' bounds. What is lost is the date in a timestamp. A moment that is given as a time then selects too much, and timestamps come at the [lower rate](../ownership/counters.md#the-rule).

**Cause.** Timestamps follow the leader's clock forwards only. A survivor that sees its clock put back takes lost members to have been as fast, which is the fix for [TS2](TS2.md).

**Not fixed.** These were weighed, and not built:

- **The survivor counts the time since its last run as a step forward,** which the correction then cancels. It reads the same if all clocks were fast and it was down for as long, and timestamps would then go back.
- **A leader stamps entries with the majority's clock.** It can lead before it has measured any, so each start would wait for pings, and each step of its clock too. Two unset clocks would stop timestamps from following the time.
- **A limit on how far one entry moves timestamps.** That changes how the log is applied, and a cluster that was down for long must be able to catch up.

**Test.** `go run ./test/known CK1`.
