# TD11: once timestamps followed the clock again, `watch --until 30s` still left out writes

**Found by** a model acting as a tester of the fixes.

**How it showed.** 75 s after a restore it succeeded without a write from the first seconds.

**Cause.** TD3's fix looked only at whether timestamps are ahead now.

**Fix.** An end that is typed as a time is also refused if it is not after the restore's first timestamp.

**Test.** `TestAnEndFromWhenTimestampsWereAheadIsRefused`.
