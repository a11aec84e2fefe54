# GG1: a slow network was taken for a jump of the clocks

**Found by** a model acting as a tester, in the fix of [GR3](GR3.md).

**How it showed.** Every clock was right, and messages between the replicas took 1.2 s for a while. Every earlier time of day was refused from then on.

**Cause.** A reading that was over a second late looked like a slow clock, so the leader set its time back. When readings were prompt again, that passed for a jump.

**Fix.** The time is no longer set back. Each ping returns the receiver's own last reading, which gives the round trip. A clock counts as behind the leader's only by what that cannot explain.
A replica that starts amid such readings has no time to keep, so its stamps do trail. It doubts just those.

| Option | Why not |
|---|---|
| Doubt only the time since the step back | Built first, and undone. A follower that was frozen dates that step too late, and a third model showed the skip again (GA1) |
| Send the sender's monotonic time, and keep the least delay seen | A monotonic clock that runs slow looks like a link that gets ever later, and a link can be late from its start |
| Set the time back only if the leader's own clock agrees | A leader whose clocks run fast would then take timestamps along without limit |
| Have each follower say how far its clock is behind the time that it keeps | It needs no new field. But a follower whose clocks have run fast, and that comes to lead, sees just what lateness shows |
| Excuse lateness when the time is raised too | A leader that has been frozen for a minute could then raise it by a minute on its own word |

**Cost.** One more field in a ping. A stamp took 160 to 167 ns on a shared machine, and 143 to 247 before. While round trips take over half a second, a leader whose wall and monotonic clocks both run fast can be ahead by a second and one message's delay, where it was a second. Readings from v0.8.0 are taken as before.

**Tests.** `TestLateReadingsNeitherSetTheTimeBackNorPassForAJump`, `TestALeaderThatStartsAmidLateReadingsDoubtsOnlyItsStampsFromThen` and `TestClocksThatAreSetBackAreFollowedHoweverLateTheirReadings`. The random test of wrong clocks now has round trips too.
