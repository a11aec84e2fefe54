# CZ1. Replicas that were given one member file wrote over each other

- **Found by** a model acting as tester, by reading.
- **How it showed.** Two replicas started with the same `--member-file`, as one settings file or variable gives them. The file held whichever wrote last, so the other had no guard against an old copy of its folder, and nothing said so.
- **Cause.** Only the data folder was locked, and another member's record counted as no record.
- **Fix.** A replica locks `FILE.lock`, beside the file that any links lead to, and a second is refused at its start. One that cannot make the lock starts as before, writes nothing until it has it, and says so in its status.
  A whole folder is refused too if its file is that of a stopped fellow member.
- **Cost.** One empty file. Folders that are swapped between two members' machines need their files to go with them, or to be deleted. An empty replica still takes over a stopped member's file, since a replacement on the same machine looks just like that.
- **Tests.** `TestARunningReplicasMemberFileIsRefusedToAnother`, `TestAStoppedMembersFileIsRefusedToAnother`, `TestAMemberFileWhoseFolderComesLateGoesToOneReplica`.
