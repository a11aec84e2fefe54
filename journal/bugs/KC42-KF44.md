# KC42, KF44: an idle replica refused a request as overloaded, and three tests got longer limits

**Found by** a model that read the project's records. Another, which had not changed the tests, ran their earlier forms, under `-race`.

**Cause.** The retry in `TestAnInvalidCommandIsRefusedWithoutTheLog` hid a fault. A long request has a second to find room. If a stall used that up, it was refused though all the room was free.

**Fix.** Room that is free, with nobody waiting, is given whatever the time. The retry is gone, and the test passed 2 of 2 on one core beside four spinning processes.

**Cost.** None.

**Test.** `TestAfterAStallOnlyAFullRoomRefuses`.

| Test | Now |
|---|---|
| `TestSubscribersThatFillTheMemoryLimitAreAllAnswered` | Its timeout only ended the client's retries after a refusal. It now asks once on bare streams, and no read may begin until each is answered. It passed 3 of 3 on that core |
| `TestTheSizesOfManyRangesAreOfOnePosition`, `TestTheOtherPagesAgainstTheDemo` | The earlier forms passed once, on two cores beside load. The longer limits stay: they bound only how long an answer takes |
