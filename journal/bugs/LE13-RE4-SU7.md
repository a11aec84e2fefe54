# LE13, RE4, SU7: a write's tries had different outcomes

**Found by** models acting as testers, with proxies that lost an answer or held a request back.

**How it showed.** After a lost answer, a creation returned no fencing token, and a drop returned `ErrNotFound` for what it had dropped.
A first try that came after its call had returned deleted a new subscription, or unfenced a replaced subscriber.

**Cause.** The client retried every call, and the replicas took each try for a new write.

**Fix.** Each write has an ID, under which the replicated state remembers its outcome, from cluster version 5. [writes-once.md](../requests/writes-once.md) has the design, its costs, and what is left of it for handovers.

**Tests.** `TestEveryWriteHasOneOutcome` loses the answer to each kind of write, and delivers each late. Without the fix, 17 of its 18 writes failed:
only removing a store was safe to repeat. Also `TestALateResumeFencesNobody`, `TestPlainGRPCHandsLeadershipOverOnce`, and the limits in `state/once_test.go`.

**Wrong guesses.** That a restore must empty the table, as its positions would be in the future: a restored log starts above them all.
That all changes of members were safe to repeat: a handover to nobody in particular handed the leadership back.
