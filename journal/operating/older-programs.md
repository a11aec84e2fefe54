# Refusing programs older than v0.7.0

**The problem.** Seven known issues existed only because v0.7.0 ran beside older programs: [KC9](../bugs/KC9.md), [LE5](../bugs/LE5.md), [NM2](../bugs/NM2.md), [KF60](../bugs/KF60.md), [KC8](../bugs/KC8.md), [BR6](../bugs/BR6.md) and [ZS10](../bugs/ZS10.md).
Their pages show that the old program gives too little to tell the safe history from the unsafe one. Each partial fix had added a guess.

## The rules

| What | Rule | Test |
|---|---|---|
| A replica | One that does not know cluster version 7 is refused. An older cluster stops whole, and writes nothing until every member is back on the new release | `TestUpgradeOfOneReplicaIsRefusedBesideOlderOnesThanTheLastRelease`, `TestUpgradeOfAClusterThatCrashedWithThreeDifferentLogs` |
| A report | One without `seen` is invalid. The leader takes it out before the log, so stored logs replay as they did | `TestAReportWithoutSeenIsTakenOutAndAnsweredAlone` |
| A store's folder that has saved no plan | Every claim is doubted, so `quarry survey` lists its keys as lost, and `--give-up-keys` grants them with their data | `TestUpgradeServesNoCopyOfAFolderWithoutMarksUnasked` |

The manual of v0.7.0 made both `seen` and the survey after v0.5.0 a duty, so programs that follow it meet neither refusal.
Its own simulator did not give `seen` over gRPC, and now does.

## Options weighed

None of these was built.

- **Refuse a report without `seen` only once a range has been reset.** Fewer stores would break at the upgrade, but they would break in the middle of a repair.
- **Fill `seen` in at the leader.** A late report would get the date of its arrival, which is the bug.
- **A flag of `quarry survey` that keeps a v0.5.0 folder's regions and feeds.** It would be a second kind of consent for old data alone, and a wrong one would hide a gap from feeds. The price of doing without is that those feeds expire once.
- **Let a region that was leaving such a folder arrive.** The giver may be an old copy, and its taker would serve that unasked. So it is doubted too.

## What stays, and why

A first reading had most of `consensus/core/forks.go` as code for old programs. It is for old folders: both sides of a forced recovery can be started on the new binary, and only that file keeps them apart.
One flag of the handshake went. `TakesProbes` is still sent, since v0.7.0 reads it. The tree's rules for reports without `seen`, and the fields of version 5, are needed to replay stored logs.

[YA5](../bugs/YA5.md) stays too. It comes from a folder that v0.6.0 wrote, and its refusal names the step.

## Servers of v0.7.0

With v0.9.0, only v0.8.0 may run beside today's programs, so all checks for a cluster of v0.7.0 were deleted at first. That was wrong for some ([HK5](../bugs/HK5.md)).
What let today's programs work beside it is gone: in the planner's reservation of room, a feed's probes, and the replicas' own gates. The refusals stay, and the client's three are now one.

`TestUpgradeLetsAPlannerRepairBeforeItCanSaveItsNumberOfPeers` and one case of `TestAHeavyFeedGoesToTheShardsThoughAllAreLate` tested only what is gone. A second reader found no safety in them.
