# CO12: while one replica kept crashing, no long snapshot arrived

**Found by** a model acting as a tester.

**How it showed.** Member 3 died a second after each start. Its replacement, whose snapshot took 4 s, had applied nothing after 30 s.

**Cause.** Every start ends the term. The next term's leader cancelled the transfer and began it again, since Raft ignores a snapshot from an earlier term.

**Fix.** A transfer that is on its way goes on. A snapshot is committed state, so its recipient takes it in its own term, even if the sender no longer leads.
The replacement now takes 4.0 s, against 3.8 s with member 3 dead. A recipient of an earlier release still drops such a snapshot, and is then sent another.

**Test.** `TestASnapshotArrivesWhileTermsAndLeadersComeAndGo`.

**Not changed.** A transfer whose connection breaks starts from its first byte. And a replica that receives more slowly than the log grows does not catch up (KL12): it would fall
behind again after any snapshot, so only [slowing every write](../consensus/replication.md) to its pace could help.
