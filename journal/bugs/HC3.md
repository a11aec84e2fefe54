# HC3: stalled HTTP consumers delayed another's long value

**Found by** a model acting as a tester, in the fix of [HC1](HC1-HC2.md).

**How it showed.** Beside 100 stalled consumers with `--diff`, a value of 8 MiB took 39 s.

**Cause.** They queued for room, and each kept it for a second before it was cut off.

**Fix.** By [the rule](../delivery/waiting-holds-nothing.md) there is no queue, and nobody is cut off.

**Test.** `TestConsumersThatStallInALongValueKeepNobodyWaitingAndLoseNothing`. It replaces the test that stalled consumers are cut off, whose bound on memory is now in `TestValuesComeBackWholeAndKeepToTheirMemory`.

**Cost.** A stalled consumer keeps its value on the server's disk.
