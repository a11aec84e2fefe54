# TL3: after a long split, a client stayed with a frozen leader for up to 16 s

**Found by** a model acting as a tester of the fixes.

**How it showed.** A split of 14 MiB was answered. The leader then froze, and the store's next timestamp failed after 10 s, while another client's took 0.3 s.

**Cause.** [TG9](TG9.md)'s fix moved no call while a long request had its time, and nothing ended that time early.

**Fix.** The request's answer ends it. And it keeps no write from going to a new leader, answered or not.

**Test.** `TestALongRequestExcusesSilenceOnlyUntilItIsAnswered`, `TestALongSplitDoesNotWaitOutItsTimeAtADeposedLeader`.
