# YA3. A hung member file froze the whole replica

- **Found by** a model acting as tester, with real processes.
- **How it showed.** At any start, and at `member add` on a lone voter. It ignored SIGTERM too.
- **Cause.** Those writes ran under the node's lock.
- **Fix.** They run in the background, and the addition waits for the result or is refused. A start that cannot read the file in 10 s fails, and says why.
- **Cost.** A lone voter still waits for that disk if it begins to hang between the promotion's trial write and its commit.
- **Test.** `TestNeitherAStartNorAnAdditionWaitsForAHungMemberFile`. None covers the read.
