# YA6. An emptied member revived the old cluster

- **Found by** a model acting as tester, with real processes.
- **How it showed.** After `recover`, two lost machines returned. A member of the new cluster was emptied, joined them and completed their voters. Epochs and IDs went back.
- **Cause.** The [member file](../consensus/member-file.md) was held against folders, and not against offers of an ID.
- **Fix.** A machine that has served one cluster joins another only if that is new, or has a leader. A greeting says which.
- **Cost.** If a new cluster crashes before such a member has first joined, it goes on without that one, or its file must be deleted. An earlier release says neither, and is refused too. My first version took its silence for life, and the tester showed the bug again.
- **Test.** `TestAnEmptiedMemberRevivesNoOtherCluster`, `TestSeedsBesideTheRemainsOfAnotherCluster`.
