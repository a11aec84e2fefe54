# VC3. A folder could not move to a machine that another member had left

- **Found by** a model acting as tester, with real processes.
- **How it showed.** A folder was moved without its member file, as the manual of v0.6.0 has it. The replica exited, since the file that it found was a fellow member's.
- **Cause.** The first fix of [CZ1](CZ1.md) took that for a file which two replicas share.
- **Fix.** That check is gone. Only the lock shows that two use one file.
- **Cost.** Sharing is found only once both run.
- **Test.** `TestAFolderMayMoveToWhereAnotherMemberLeftItsFile`.
