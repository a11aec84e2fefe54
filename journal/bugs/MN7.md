# MN7: `watch --until TIME` left out the changes of that time

**Found by** a model acting as a tester, on the programs of 528707f1.

**How it showed.** With the time that `watch` or `put` had printed for a change, `--contents --until` gave the older value, and exited 0.

**Cause.** A time stood for the first timestamp of its millisecond, and commits have later ones.

**Fix.** As an end, it stands for the last.

**Cost.** `--until T` and then `--after T` both print the changes of that millisecond. Windows adjoin exactly at a timestamp.

**Test.** `TestUntilATimeIncludesEveryTimestampThatIsPrintedWithIt`.

**Rejected.** Moving `--after` too. A resolved line's timestamp can lie inside its millisecond, so resuming from its time would then lose changes.
