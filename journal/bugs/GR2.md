# GR2: a user's key passed for Kafka's marker

**Found by** a model acting as a tester, on the fixes of this release.

**How it showed.** A sink that was restarted just after a write to the key `\xffquarry-resolved NAME` said that the topic had lost changes.

**Cause.** The search for the last marker went by the key, and readers by the header.

**Fix.** It goes by the header. The manual now names the key, since compaction keeps only one record of it, and no other key is free: a change's may be any bytes.

**Cost.** None.

**Test.** `TestAChangeWithAMarkersKeyIsNoMarker`.
