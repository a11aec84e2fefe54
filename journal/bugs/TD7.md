# TD7: a shortened TTL ran out under a subscriber that called `Checkpoint`

**Found by** a model acting as a tester of the fixes.

**How it showed.** The TTL was cut from an hour to 2 s. The live subscriber saved a checkpoint, and its subscription was deleted.

**Cause.** That save ended the notice that SU9's fix gives, but only the timer's own saves set the timer's pace.

**Fix.** Every save notes the TTL, and a shorter one wakes the timer.

**Test.** `TestASubscriberKeepsUpWithAShorterTTLThatItsCheckpointLearnsOf`.
