# TD3: after a restore, `watch --until 3s` left out older writes

**Found by** a model acting as a tester of the fixes.

**How it showed.** It succeeded without writes that had been confirmed well before that moment.

**Cause.** Timestamps that are ahead of the clock hardly move, so a write from a minute ago has nearly the present one.

**Fix.** The command takes two timestamps 20 ms apart. If they do not follow the clock, it refuses a past time or duration, and names the cause.

**Test.** `TestFeedCommands`.

**What failed, and wrong guesses.** Counting back from the cluster's timestamp, as LE8's fix does, is right only for `0s`.
