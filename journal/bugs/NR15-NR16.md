# NR15, NR16. Vouches that were asked for in the wrong place, or twice

Found by a model acting as tester, with real processes. Neither loses anything, and no fix has a cost.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| After a move beside a dead voter, the advice named the moved replica's old address (NR15) | It took the address on record, and passed over `--peer-via` | It names where that member is reached | `TestTheAdviceNamesAMovedReplicaWhereItIsReached` |
| A learner asked to be vouched for, which counts for nothing | The advice preferred its own replica, whether or not that votes | It names a voter | `TestALearnerAsksForNoVouchOfItsOwn` |
| An upgraded lone voter that restarted before a second write needed its [one vouch](MB1.md) again (NR16) | The commit of the entry that raised the version is saved only with a later one | The identity file notes it once that entry is applied | `TestUpgradeAsksALoneVoterForOneVouchAtMost` |
