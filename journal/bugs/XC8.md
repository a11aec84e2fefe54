# XC8. A repeated `init` heeded only the first member file

- **Found by** a model acting as tester, with real processes.
- **How it showed.** The first of the addresses was a removed member's, and the other two were emptied members. A blank cluster was founded, and the true one lost them.
- **Cause.** Only the founder's [member file](../consensus/member-file.md) was checked.
- **Fix.** Each replica checks its own when it is probed.
- **Cost.** None.
- **Test.** `TestInitHeedsEveryMemberFile`.
