# XC2. An emptied member on a slow disk changed clusters for ever

- **Found by** a model acting as tester, with real processes.
- **How it showed.** In the story of [QU7](QU7.md), with 1.1 s a sync, it changed sides 13 times in a minute.
- **Cause.** The trial of an ID lasted 2 s, however well it went.
- **Fix.** A cluster that has completed one round of the recovery keeps the replica. The first round needs no sync.
- **Cost.** None.
- **Test.** `TestASlowEmptyReplicaStaysWithTheClusterThatAnswers`.
