# Only a running process, or the operator, speaks for a disk

## The problem

[Every start is a recovery](recovery.md). To spare the operator a [vouch](vouching.md), each release added a way to show that a disk is current: [seals](clean-restarts.md), then [memos](memos.md), the rule of four and `--trust-disk`.
Models acting as testers then lost writes with a minority of old disks in five ways: [JC4](../bugs/JC4.md), [JC2](../bugs/JC2.md), [JC5](../bugs/JC5.md), [KN2](../bugs/KN2.md) and [KN3](../bugs/KN3.md).

They are one mistake. A seal or a memo can come back with an old copy, so it is sound only if every other way of resuming cancels it. Each new way had to be squared with each old one, and the arguments were made for one at a time.

## The rule

**Before a replica votes, those that answered it must include a sound disk from every majority, whichever minority of the disks is old.**

A round is complete if every voter answers, or if a majority answers and at least half of the voters *count*. A voter counts only if its running process has recovered, or has the operator's word.
Half of the voters meet every majority, so the argument of recovery.md holds as it is, however many other disks are old.
Just after a change of voters they must meet every majority of the earlier ones too, which I [first missed](../bugs/NR11-NR12.md).

What outlasts a process may only count against a disk. The member file, the memo and the mark of a clean stop still expose old folders.

## The options

Three rules were built and put through one [search](#the-search), beside that of v0.8.0.

- **Mend:** `--trust-disk` waits for witnesses, and among five a memo or a vouch needs fenced witnesses.
- **No seals:** memos stay, and "half" replaces the rule of four.
- **Running only:** the rule above.

| Stories that lost a write or had two leaders | v0.8.0 | Mend | No seals | Running only |
|---|---|---|---|---|
| Three voters, of 1,500 | 41 | 10 | 34 | 0 |
| Four, of 500 | 0 | 0 | 0 | 0 |
| Four with two old disks, of 300 | 149 | 149 | 0 | 0 |
| Five, of 1,500 | 79 | 2 | 12 of 875 | 0 |

| Numbers of voters that go on unaided | v0.8.0, and Mend | No seals | Running only |
|---|---|---|---|
| One dead, one crashes or restarts | 3, 4, 5 | 3, 4, 5 | 4, 5 |
| One dead, rolling reboot | 3, 4, 5 | 4, 5 | 4, 5 |
| Two dead, one crashes or restarts | 5 | 5 | none |
| All crash, all but one return | 3, 4, 5 | 3, 4, 5 | none |
| Power cut, all but one return | 4 | none | none |
| All stop in any way, all return | 3, 4, 5 | 3, 4, 5 | 3, 4, 5 |

No rule with both memos and the operator's word ends KN2, short of trusting clocks. A crashes, and goes on elsewhere by a true word, with C. Then its old folder and memo meet B. To those two that is exactly a crash beside a dead C.
Nor can the running B speak for A: B may have been cut off while A and C committed.

Starting `provedSeals` from none in place of all ended JC4 alone, and had four of five wait in 6 tries of 10.

## The cost

- Among three, any restart beside a dead voter takes a vouch ([KC18](../bugs/KC18.md)). So does one beside two dead of five ([JC1](../bugs/JC1.md)). The manual now advises five.
- If all restart and one stays away, it takes two vouches among three or four, and three among five.
- More vouches are more chances for a false one.
- It gains 600 lines fewer, and a clean stop no longer waits up to 0.3 s for a roll call.

## Folders and upgrades

No format changes. A seal of v0.8.0 is read only for where the log ended. A clean stop writes a file of the same name, whose only witness is replica 0, so that v0.8.0 never proves it after an upgrade is undone.
Until its first fence, a folder that v0.8.0 sealed [still needs its witnesses](../bugs/NR13.md) for a vouch.

The losses of v0.8.0 stay possible until the last voter is upgraded, since its replicas go by their own rule.

## The search

`TestScenes` runs the real code in the simulation. In each of 12 scenes, any replicas stop or crash together, are rebooted, moved, emptied or put back to any earlier copy, and one group meets. The operator's word is always true. A story that fails is cut down to what it needs.
On v0.8.0's rule it found JC2, JC4 and KN2 within a minute. The earlier checks had missed them: no model had `--trust-disk`, five voters got only blind walks, and the storms restarted one replica at a time behind a new cut each time.

It now runs in CI, with 100 stories for each of 14 casts:

| Test | Adds |
|---|---|
| `TestScenes` | Three, four and five voters. Of four, two disks may be old |
| `TestScenesWithLearners` | Learners, whose disks may all be lost |
| `TestScenesWithChangesOfMembers` | Additions, removals and replacements, cut short or split at their commit. A removed machine may come back too |
| `TestScenesWithTheLastRelease` | The core of v0.8.0 beside today's, which `TestUpgradeLosesNothingInAnyScenes` lays over the tree. Copies keep their release, and upgrades are undone |

The maps' memory is outside Go's heap, and one early run grew to 50 GB under `GOGC=400`. A collection after each story bounds it.

400 stories with each mixed cast had one failure. The voters were upgraded and at once grew to four, with a split as that committed, and then a snapshot that ran v0.8.0 went on by that release's rule of four. That is [NR11](../bugs/NR11-NR12.md) in v0.8.0's own code, as I read the story, and no later release can change it.
The servers refuse such a process once the cluster version has risen, which the simulation leaves out. So the members should not be changed before then, and after such a split the search now upgrades a copy before it starts.

My first extension missed two losses that a tester then found by reading: [NR11](../bugs/NR11-NR12.md) and [NR13](../bugs/NR13.md). Each lay just outside what the stories could do, and each is now found within 70 stories.

## The tests that changed

| Tests | What became of them |
|---|---|
| `TestProcessesThatCrashBesideADead…` (two), `TestACleanRestartOutlasts…` (two), `TestFourOfFiveComeBack…`, `TestThreeOfFourComeBack…`, `TestABareMajorityRestartsCleanlyOneByOne`, `TestOneReplicaIsLostAndTheOthersRestartCleanly`, `TestAStartThatFailsKeepsTheSeal`, `TestSeedsWithAShutdownOfAllAtOnce`, `TestSeedsWithAnyFourOfFiveAfterCleanStops`, `TestCleanStops`, `TestOneBoot`, `TestAReplacementWaitsForALeader`, `TestUpgradeLowersNoMembersCounter`, `TestUpgradeOfAStoppedClusterCanBeUndone…` | They require the wait, and a given number of vouches to end it. Their checks of the data stay. Some are renamed |
| `TestSeedsWithStopsAtAnyStepOfAStart`, `…CrashesAtAnyStepOfAStart`, `…AReplacement`, `TestAMemberThatDiedDuringAnUpgrade…`, `TestThreeOfFourLoseNothing…` | They vouch where asked |
| Those with "sealed copy" or "seals" in their names that put copies back | Renamed, and vouching where a seal used to do. `TestASealedCopyCannotEraseWhatAMemoLetCommit` became `TestAnOldMachineGainsNothingByAnEarlierTrustedStart` |
| `TestThreeOfFourWaitIfOneOfThemIsEmpty`, and a row of `TestWhichAnswersAreEnough` | Two recovered of four are now enough. `TestHalfOfNewVotersDoesNotSpeakForAMajorityOfTheOld` keeps the wait where it is needed |
| `TestAWitnessOfTheLastSeal…`, `TestAStatementCountsForOthers…` | Replaced by `TestUpgradeTakesNoVouchWithoutAVoterThatSawTheStop` and the search, since only v0.8.0 writes seals |
| The models of seals and memos, the three tests of testimony, `TestThreeWholeDisksOfFour`, `TestASealServesForOneStart`, `TestTheLastTwoOfThree…`, `TestTheSurvivorOfAnOutage…`, `TestACleanRestartInOneBoot…` | Deleted with what they tested |
| `TestNoReaderSeesHalfOfALongSplitWhoseLeaderStops` | It reads from the restarted replica before it stops the next |
| Three planted bugs about seals and memos | Replaced by three about the new rule |

A model that wrote none of this read the first changes. It found two that were less strict, which were the guards of NR11 and NR13.
