# After SIGTERM to all three at once, no two might go on

**Found by** a model acting as a tester.

**How it showed.** The last two to stop stayed `recovering`. In one run the witnesses made a ring, so that no pair could start.

**Cause.** A replica that was stopping answered the roll call like one that stays, and nothing made two name each other.

**Fix.** A roll call says that its sender is stopping. Voters that stop together go in the order of their IDs, and name those that stay or go last.
A stop that closely follows another waits up to 0.1 s more, within the roll call's 0.3 s as before.

**What is left.** A replica's connections close before it writes its seal. If that takes 0.1 s longer on the first than on the others, it is the last
to exit though the first to stop. The other two, whose logs name each other as witnesses, are still the pair that goes on.

**Test.** `TestSeedsWithAShutdownOfAllAtOnce` (38 of 60 seeds failed before).
