# KF8: a `Reporter` could replace a valid heartbeat by one that was refused

**Found by** a model acting as a tester.

**How it showed.** With the map's sizes just under 2^64, a waiting heartbeat that fitted was superseded by one that did not, and the map got neither. The project's own notes had admitted it.

**Cause.** The client takes it that a region of under 2^31 bytes is never refused for its size. But 1,024 stores' large regions could use up the whole total.

**Fix.** From version 7, large regions may grow only while the total stays under 2^63. All smaller ones fit in the other half.

**Cost.** Part of version 7. Large regions are refused at half of the former total. A map that was past that before the upgrade stays so until its large regions shrink.

**Tests.** `TestLargeRegionsLeaveRoomForEveryOtherToGrow`.
