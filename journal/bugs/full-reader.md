# Reads that waited for a sick store delayed a read of a healthy one

**Found by** `TestTroubledStoresDelayNoReadOfAnother`, which failed in 10 of 60 runs with `-race -cpu 8` on four busy cores.

**Cause.** Reads that wait for a store read ahead from the others, and in some schedules filled all 64 MiB. A healthy read that met a change of over 4 KiB then waited until
they next looked whether memory was wanted: 400 ms in the test, and up to 1 s.

**Fix.** An answer that a read is waiting for takes from the memory for long answers, if the rest is full and that is free. Nothing that is read ahead does. The test then passed 48 such runs.

**Not chosen.** Waking the waiting reads at once would have them throw away their work at every shortage.

**Test.** `TestAReadGoesOnWhileOthersHoldAllTheMemoryForShortAnswers` in internal/feed/capture.
