# TQ1: a leader that stopped during a change of members did not exit for 30 s

**Found by** a model acting as a tester, in random runs with clean stops.

**How it showed.** The replica sealed its folder and closed its port, and then stayed. A restart that waited for its exit waited too.

**Cause.** A node that stops as leader still names itself, so a write was queued after the proposer had ended, and was never answered. Other callers' waits end with their connections.
A change of members [outlives its caller](LE13-RE4-SU7.md), so its wait ended only with its 30 s, and the server waits for its handlers.

**Fix.** Every wait for a write also ends when the node's `Run` has returned, whatever stopped it, with an error that says to try again.

**Test.** `TestAWriteToALeaderThatHasStoppedIsAnswered`.
