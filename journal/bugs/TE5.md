# TE5: the absent served the history that a forced recovery had given up (partly open)

Ended since, by [deleting the forced recovery](../consensus/vouching.md).

**Found by** a model acting as a tester, on the first version of [lineages](../consensus/lineages.md).

**How it showed.** A forced recovery lost a growth from three voters to five. The three absent ones returned and served beside the two that were forced, which at their next restart set their later writes aside.

**Cause.** The design assumed that a fork takes a majority from its ancestor. That holds only for one membership, and the simulation lost only learners.

| What let two sides serve | Fix | Test |
|---|---|---|
| A replica without a leader yielded to any lineage that served | A log with entries of a fork never yields to a lineage that lacks that fork. It costs an operator's step where two unrelated forks both have writes | `TestLaterWritesAreNotSetAsideForTheHistoryThatWasGivenUp` |
| One with a leader listened to no other lineage | Pings name the lineage that has opened, and its ancestors stop for good | `TestAMajorityOfALostMembershipStopsServing` |
| A ping reaches only those who call | Gossip names it too, so a connection in either direction is enough | `TestAMajorityOfALostMembershipStopsThoughItCannotCallTheForced` |
| The command counted only the source's members, though a greeting had told of later ones | It refuses if those who take no part are a majority of any later membership that an answer names. The way on is then `quarry recover` | `TestForcingIsRefusedIfAnyoneKnowsThatTheAbsentAreAMajority` |
| A member that had restarted since a removal had no address for the removed replica, which took it for absent and asked to be forced | It takes the address from the greeting, and tells it of its removal | `TestReplicasThatWereReplacedWhileDownAreToldByAMemberThatHasForgottenThem` |

## What is left cannot be fixed

No replica that answers knows of the change, and no message passes between the two sides. Take three runs of A, B and C. In each, C is cut off from A at the same moment, and B's disk is later emptied.

| Run | Also | What is promised |
|---|---|---|
| 1 | A is destroyed. B and C are forced | B and C serve: this is what the command is for |
| 2 | Before B's disk is emptied, C is replaced by D. Then A and D are cut off from B and C | A and D serve: they are two of three, with sound disks |
| 3 | As 2, and B and C are forced | Only one side serves |

B and C hold and hear the same in run 3 as in run 1, and A and D the same as in run 2. So both sides serve in run 3, whatever the replicas' rules, unless run 1 or run 2 is given up.

| Way out | Why not |
|---|---|
| Never force while a voter is absent | That is the only use of the command. `quarry recover` is this option, since clients refuse a new cluster's ID |
| Change the members only when every voter has saved the change | A dead replica could not be replaced. Nor is it enough: C's disk may be an old copy |
| Go on needing a majority of the old members until C has heard | A and B would be needed for ever, so replacing C would gain nothing |
| Leases, or a wait before the forced side serves | A and D renew each other's |
| Clients carry word of the fork | A client that reaches only A and D is in run 2 |

Only the operator knows that D exists, and operations.md says what to do with that knowledge. `go run ./test/known TE5` shows it, and is expected to fail.
