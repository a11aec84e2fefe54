# KC34: commands in tests with processes are repeated, and have longer limits

**Found by** a model that read the project's records. Another, which had not changed the tests, ran their earlier forms, under `-race`.

**Runs.** Thirteen tests that use the changed helpers ran once with no repeat of a command and with the old limits, on two cores beside four spinning processes and the feed server's tests. All passed, and every status matched at the first look.

**Kept.** No failure was there to trace. A repeat follows only a refusal that changed nothing, and that a leader is right to give during an election or a slow sync. Nothing checks that there was one, so a needless refusal that does not last would pass.
