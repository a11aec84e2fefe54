# KC36: `TestChaos` allowed an expiry, and gave commands longer

**Found by** a model that read the project's records. Another, which had not changed the tests, ran their earlier forms, under `-race`.

**Runs.** With 1 s for each command, however long a wait had lasted, it passed once, on two cores beside four spinning processes.

**Now.** The allowance for an expiry went with the bug that it covered. Commands keep their 12 s, which they get only after a wait of 30 s, and no check of safety depends on that. The advice to start a planner is true of a drain that has none.

**Not tried.** Seeds still do not replay, and the two planted losses were not run again.
