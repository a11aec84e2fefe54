# HK4: a jump of the clocks was forgotten as the leader changed

**Found by** a model acting as tester of the fix of [GR9](GR9.md), in 7 of 24 runs with 150 ms between the replicas.

**How it showed.** Slow clocks were set right as the leader was killed. `watch --after TIME` then lacked a write from 2 s after that time.

**Cause.** The new leader told of the jump in a tick, before it had applied the old leader's last. The log dropped that tick as a repeat, and the leader took the jump for told.

**Fix.** A repeated tick still counts no time, but its doubts are noted. **Cost.** None.

**Test.** `TestATickThatRepeatsAnotherStillTellsOfAJump`.
