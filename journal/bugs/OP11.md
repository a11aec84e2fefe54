# OP11: a typed range did not beat one in the environment or a file

**Found by** a model acting as a tester, on the programs of 94ca7c1.

**How it showed.** With `QUARRY_PREFIX` set, `scan --from a` was refused. `reset-range --yes` took its range from a shared file.

**Cause.** The parser's exclusive groups count values from every source.

**Fix.** A prefix and the two ends are compared by where each was set. The range of `reset-range` must be typed.

**Test.** `TestATypedRangeBeatsOneThatWasSetElsewhere`.
