# TK2: commands refused the cluster's own timestamps once those were ten years ahead

**Found by** a model acting as a tester.

**How it showed.** A leader's clock was 11 years ahead for a moment. From then on `quarry watch --after` took any new timestamp for Unix time.

**Cause.** The check for that slip went by the local clock alone.

**Fix.** A moment that is so far ahead is also held against a fresh timestamp, in `watch`, `subscription create` and `--lost-point`. That slip now exits with 1 and not 2, since it takes a call to find.

**Test.** `TestAFarTimestampIsASlipOnlyIfTheClusterIsNowhereNear`.
