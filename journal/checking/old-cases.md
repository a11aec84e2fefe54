# The earlier bugs' cases, against cluster version 6

## The problem

Version 6 removed the forced recovery, closed restored clusters, and moved the making of lost keys from the planner to a survey. Many of the cases with which testers had shown
the [earlier bugs](../bugs) use one of those steps, so they fail whether or not their promise holds. A model that wrote none of the change ran all of CO1-12, OP1-15, LE1-23, PL1-22,
KB9, KB10 and KB18 on real processes, and gave each failing case the operator's new step. Those that are not listed here passed unchanged.

| Case | Why it cannot pass as it was | With the new step | The project's test |
|---|---|---|---|
| CO1, CO2, CO6, OP13, LE7 | A member returns after a forced recovery | Not run: nothing forks | `TestAnEmptiedReplicaAndOneThatLagsNeverServeBesideTheAbsent`, `TestUpgradeOfAClusterThatWentThroughAForcedRecovery` |
| LE1 | It forces a recovery with two empty disks | Not run: that is refused | `TestNoStatementHelpsWhenMostDisksAreEmpty`, `TestEachRestoreStartsAboveAllEarlierLives` |
| LE2 | A process runs through a forced recovery | Not run: it outlasts vouching, and must restart after `recover` | `TestOneCommandEndsACrashBesideADeadReplica`, `TestAProcessOfTheLostClusterGetsNoTimestamps` |
| OP12 | So do feed servers and map watches | Its control, which loses nothing, passes with `member vouch` | `TestFeedServersAndMapWatchesOutlastVouching` |
| OP6 | It forces a recovery, and a store without a folder raises the time | Passes with `raise-floors`, `recover` and `survey --stores` | `TestARestoredClusterPassesWhatAStoreHasUsed` |
| OP7 | It forces one while upgrading from 8bd4cbb | Passes from 30a1359, with `recover` | `TestEarlierFormatsAreRead`, `TestEveryRestoreStartsAboveEveryEarlierLife` |
| LE23 | Likewise | Passes from 30a1359, with `member vouch` | `TestUpgradeEveryProcessInTurnUnderLoad`, which has no vouching |
| OP1, OP8, PL6, PL19, LE9, LE14, MA2 | They expect a restored cluster to serve at once | Pass with `survey --stores` | `TestOwnership`, `TestLeavingAStoreOutOfARestoreNeedsConsent`, `TestRestoresOfOneBackupRiseThoughAStoreRoundsUpItsBound` |
| LE8 | Likewise, with no store | Passes with `restore --time-floor` and `survey --give-up-keys` | `TestFeedCommands` |
| OP14, PL2, PL4, PL5, PL15 | The planner makes lost keys anew | Pass with `survey --give-up-keys` | `TestOwnership`, `TestFeedsGoOnOnceTheKeysOfALostStoreAreGivenUp` |
| OP9 | It writes to a secured node over plain HTTP | Passes with a certificate | `TestARenewalCannotLeaveOutTheHosts` |
| PL12, PL13, PL17 | Their store knows the step `Recreate` | Pass without it | Those of their entries in [bugs](../bugs) |
| PL8 | It uses `storenode` for regions with three peers | Not run | `TestAStoreThatDiesBeforeItsFirstReportIsStillExpectedToReport` |
| PL16 | Two processes have one engine open, which is no longer allowed | Not run | `TestStorenodeCannotStartWithoutAMoveThatItTookPartIn` |
| LE6 | It passes, but its 66,000 registrations are now refused | | `TestAFenceOutlastsTheTableOfFences` |
| CL3 | It removes a store that never said that it is empty | Passes with `GiveUpStore` | |
| LE5, its reset | **A promise that no longer holds**: a wrong report that a reset took gets in again if it is repeated. See the last finding | Fails, as does its control | |
| PL20, LE21's control | **A regression**: see below | Pass, since the removal is refused | `TestAStoreThatIsDownAndEmptyIsNotRemovedWhileARegionIsOnItsWayThere` |
| PL14 | **A promise that no longer holds**: see below | The removal is refused. Passes if the taker is started again | `TestOwnership`, case TF5, which lets the feeds expire |

PL9 and PL5's control first failed too. The machine's disk had under a tenth free, so the planner rightly moved nothing to the nodes.

## What was found

**A removal that was said to be harmless was not (PL20).** An empty store was cut off while a region was leaving for it, and was removed on its own word. Nothing was lost, but the
survey could serve the region again only with `--give-up-keys`. The removal is now refused while the map or an order shows the move, so the operator can first reconnect the store.

If that taker is dead for good, the region comes back from the giver's copy and its feeds expire. Version 5 kept them (PL14), by inferring from the map that the taker had never served.
A plan could know it too, if the taker had said that it was empty and no store had been given up. That rule [came later](../ownership/returning-claims.md).

**Replicas could differ, in 30a1359 too.** The seeded logs of [old-rules.md](../map/old-rules.md) reach no table's limit, so they were run on builds of both releases whose limits were cut to between 1 and 40.
Log 179 gave two states, under either release alone. Past 4,096 ranges of reported IDs, an ID is noted only if its report is saved, and an invalid report had no verdict but the one that an
earlier entry had left in the working space. A replica that had restarted could so skip other IDs than the rest, and after an election repeat some. Version 6 sets the verdict.
Version 5 is left as its release has it. With the same mend in both builds, 1,500 logs agreed.

**A history that was given up stopped only when it was called.** Nobody calls a member whose addition a forced recovery lost, so a majority of those would have served on, where 30a1359 stopped them.
The answer to a greeting now carries the forks too. Members that still run 30a1359 cannot learn it from this release.

**A session from version 1 was never fenced.** That version kept none, and clients used to confirm theirs after an upgrade. Going straight to version 6, such a process took timestamps beside its successor.
A cluster with such a store now refuses sessions that it does not know.

**An old copy could keep out a region that a reset took.** Once the copy had been reported twice, the keys lost the reset's mark, and the newer region met its own tombstone. Version 5 let it back
from the record of displaced regions. In version 6 the reset writes that tombstone one version lower: nothing has succeeded the region, so only its earlier versions are known to be old. It must still be newer than
all that holds its keys. The price is that a wrong report which the reset took gets in again if it is repeated, since the map cannot tell it from an owner. The status then says so.
A pending sweep would have raised the tombstone again, on some replicas sooner than on others, so the reset finishes it first in that case.

Letting every ID return at the version of its tombstone was tried too. It matched the model, and would also help an owner that a wrong report evicted before the reset. But with no reset at all, a store
could then bring an ID back on other keys with a lower conf_ver, against P2, and `TestResetWaivesTombstonesOnlyInItsOwnRange` failed. So such an owner still needs a second reset, or one of every key (RS1).

A second look found no cure that is both safe and small. The owner's report and that of a dead ID on other keys look the same to the map: each meets a tombstone at its own version, over a region that has been reported twice.

| Idea, judged by reading | Why not |
|---|---|
| Keys keep the reset's mark until they next change shape | An idle region keeps it for good. A late report of a region that has since left could then lower that region's epoch long after the reset, which is a wrong answer in place of a second command |
| The mark lasts some minutes | A timer. An owner that is down for longer is kept out as now |
| A tombstone holds a hash of its keys, its conf_ver, or what evicted it | Exact, until it is compacted into a run. That takes a cycle of heartbeats and 65,536 later tombstones, so a few minutes at the rated load, and an operator may take longer. It also changes the snapshot |
| On keys that were reset, no earlier tombstone ever stands | This is the right rule. It needs the tombstones and runs of each period between resets kept apart, and each span to know its last reset: a new format, and more work in every split |

Nothing is lost meanwhile. A store with claims makes the status name the remedy, and any other is told that its report is outdated.

## Old clusters

Three replicas of each of the five releases were killed under splits, merges and moves, with 20,000 regions. One copy of the folders was started with that release and one with this.
The map, the stores and the subscriptions were the same, and again after another crash at version 6. A third copy went on without replica 1, by vouching. In two of five runs it
lacked the one entry that only replica 1, the leader, had written.

By hand, `quarry status` led out of a crash beside a dead replica in the middle of an upgrade, a clean stop whose witness died, and a loss of power during `member replace`.
