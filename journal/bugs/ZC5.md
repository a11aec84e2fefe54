# ZC5. Slow stores of one host cut each other off

- **Found by** a model acting as tester, with real processes.
- **How it showed.** Three each sent a split of 3.4 MB over one link of 800 KB a second. None was saved in 100 s.
- **Cause.** After the fix of [YB5](YB5.md), a waiter for the host's own share still counted as wanting the room.
- **Fix.** For such a waiter, a sender is cut off only after the time that it needs at 16 KiB a second. [ZC7](ZC7.md) replaced that rule.
- **Cost.** A stalled sender holds up long batches of its own host and certificate for that long. Slow hosts that together fill the whole room still cut each other off.
- **Test.** `TestSlowSendersOfOneHostTakeTurns`.
