# UG1 to UG4: faults in and beside the fixes for UA1 to UA3

**Found by** a model acting as a tester of [those fixes](UA1-UA2-UA3.md).

| ID | How it showed | Cause | Fix |
|---|---|---|---|
| UG1 | After a restore, an outdated folder that restarted after a give-up was served with no feed expired | UA3's roll call made it count as checked since the give-up, though it had only been refused | A rival's give-up is compared with when the copy was last served |
| UG2 | After a restore with a high floor and another without, no give-up ever expired a feed | Roll calls are numbered from the floor, so they went back, and the folders' numbers stayed ahead | A folder saves its cluster's ID, and in a new cluster lowers its numbers to that restore's |
| UG3 | An old folder that served after a restore leapt its version, and outdated its late true leader | UA1's fix took having served for proof that no lost store had the keys | That fix is undone |

**Tests.** `TestOnlyACopyThatWasLastServedBeforeARestoreAllowsForWhatThatLost`, `TestAStorenodeKeepsNoRollCallThatIsAheadOfARestoredCluster`.

## Open

Each has a case in test/known/handover.

- **UA1.** A joined record cannot say whether its store had the keys. Trusting it is UG3, and doubting it is UA1. UG3 takes one old folder and UA1 two, so UA1 stays.
- **UG1, if the old folder first starts after a reset.** The reset and the answer of the backup's leader drop all that showed the keys to have left it. No fix was tried.
- **UG4.** A reset adds to a given-up store's record, which then dates from after the give-up's roll call. If it is joined, a healthy store that restarts across that reset has feeds expire. No fix was tried.
