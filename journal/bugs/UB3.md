# UB3: three feed servers that could not reach each other served no new wide subscriber

**Found by** a model acting as a tester of the fix for [TU7](TU7-TU8.md). The last release has it too.

**How it showed.** With packets between the servers dropped, and all else healthy, a new subscriber to every key was sent away 61 times in 62 s, and got nothing.

**Cause.** A server captures a shard once its imports have failed for 1 s. One that is cut off sends a subscriber away 1 s after it came, which is always sooner, and that ended the import.

**Fix.** A server that has reached no other for 6 s captures the shard at once. The capture outlasts the subscriber, so a slow start only costs it another visit.

**Cost.** Such a server captures every shard that a subscriber asks it for, though another server might have served that one.

**Test.** `TestAServerThatReachesNoOtherCapturesANewSubscribersKeysAtOnce` in internal/feed/server.
