# JS6: a change-over that failed as expired used up the parts' rewinding

**Found by** a model acting as a tester, with real processes.

**How it showed.** A group with one expired part changed over with its checkpoint, and then with a later `--after`. The healthy part began at its own checkpoint, and was marked past what lay between.

**Cause.** The first try saved the new destination, and rewound nothing since the checkpoint had expired. At the second the destination was the same.

**Fix.** A new destination and the rewinding of every part are one step, which is refused whole if a part cannot go back. A sink also refuses an expired `--after` before it disturbs anyone.

**Cost.** None.

**Test.** `TestAChangeOverThatHasExpiredChangesNothing`.
