# TG3: `watch --until` with a past time left out writes

**Found by** a model acting as a tester of the fixes.

**How it showed.** After two restores a store's bound moved timestamps 10 s past the restore's floor. Once the clock had caught up, `--until 8s` left out a write that was over a minute old, and succeeded.

**Cause.** The command refused times before the floor, and probed whether timestamps were standing still. Neither shows a lead that came from a bound or a fast leader, and is over.

**Fix.** The state keeps the last timestamp that was over a second ahead of the leader's clock, whatever put it there. The command refuses a time up to that, and the probe is gone.
It costs the use of earlier times in `--until` after any such lead: a timestamp still works.

**Test.** `TestTheLastTimestampThatLedTheClockIsKept`, `TestAnEndFromWhenTimestampsWereAheadIsRefused`.
