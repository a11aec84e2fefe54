# GS4: a loss between a sink's first look and its first run was passed

**Found by** a model acting as a tester, on the fixes of this release.

**How it showed.** A sink that continued a topic with `--after` waited for a feed server. Kafka lost a partition's end meanwhile, and the sink marked past it.

**Cause.** It had judged the topic by its markers, and a subscription with no bookmark had no trail to show that they were gone.

**Fix.** Those markers are a trail too, which every proof reads back.

**Cost.** One more record of each partition in each proof.

**Test.** `TestALossBetweenASinksFirstLookAndItsFirstRunIsFound`.
