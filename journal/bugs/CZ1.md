# CZ1. Replicas that were given one member file wrote over each other

- **Found by** a model acting as tester, by reading.
- **How it showed.** Two replicas started with the same `--member-file`, as one settings file or variable gives them. The file held whichever wrote last, so the other had no guard against an old copy of its folder, and nothing said so.
- **Cause.** Only the data folder was locked, and another member's record counted as no record.
- **Fix.** A replica locks `FILE.lock`, beside the file that any links lead to, and a second is refused at its start. One that cannot make the lock starts as before, writes nothing until it has it, and says so in its status.
- **Tried.** Refusing the file of a stopped fellow member too, which was [wrong](VC3.md).
- **Cost.** One empty file. A replica still takes over the file of one that is stopped, which is then refused when it starts.
- **Tests.** `TestARunningReplicasMemberFileIsRefusedToAnother`, `TestAMemberFileWhoseFolderComesLateGoesToOneReplica`.
