# KC18: a sound majority serves nothing until it is vouched for

Memos ended it in v0.8.0 where no machine was rebooted, and lost writes. They and seals are [gone](../consensus/running-only.md), so it now holds for any restart beside a dead voter among three, and whenever all the living restart.

**Found by** a model reading the project's records, and shown by one acting as tester.

**How it shows.** Two of three disks are sound, and there is no service: after a crash beside a dead voter, after all crash and two return, or after the witness of a clean stop dies.

**Cause.** The rule of [clean restarts](../consensus/clean-restarts.md): a replica does not vote until its disk is shown to be current.

**Why it stays.** Voters 1 and 2 run, and 3 is silent. In one history, 2 crashed and has its own disk: they should serve. In the other, 2's machine was copied, 2 and 3 took writes while 1 was cut off, 3 died, and the copy was put back: serving would lose writes that an intact disk holds.
1 and 2 have the same files and messages in both. After a clean stop it is the same if only 3 witnessed it.

A member file that was synced at every commit would tell them apart only where it is not put back too, which no replica can know, and would double each commit's syncs. So the operator is asked.

**Tests.** `go run ./test/known KC18` shows the wait. `TestEachOfThreeThatCrashesBesideADeadReplicaNeedsOneVouch` and `TestACleanRestartBesideEitherDeadReplicaNeedsOneVouch` show its end.

## A second reading

Another model tried to break the argument, on paper. It holds. Naming both other voters as witnesses of a clean stop does not escape it: the stopped one could then restart on the word of 3 alone, take writes with it, and be put back, and 1 would approve the old seal.
