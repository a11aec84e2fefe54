# WR2: a stopped store's short heartbeat undoes a reset

**Found by** a model acting as a tester, on the programs of 68288a38.

**How it shows.** The wrong report had the owner's epoch and term, and a far higher counter. Its late heartbeat was saved, and the owner was outdated.

**Cause.** A short report gave no position, and was asked for in full only if its term or epoch differed.

**Fix.** It gives one, and [the rule for resets](../ownership/after-a-reset.md) covers it by the keys that the map holds for its ID.

**Cost.** One number in each batch of heartbeats, on the wire and in the log. A batch from before the last reset, of any keys, leaves the short path: each of its regions' keys are looked up.

**Tests.** `TestALateShortHeartbeatStaysOutAfterAReset`, `TestReportsOfAnyAgeMatchTheModel`.
