# CM8: a removed peer's silence leaves the rest without a majority

**Found by** a model acting as tester.

**How it shows.** Peer 4 of four is dropped. Stores 2 and 3 save the entry, and are cut off before they hear of its commit. Store 1 dies and the cut ends. The region takes no write.

**Cause.** raftstore deletes a copy on the leader's word alone, and then ignores candidates, who still count it among four voters.

**Fix.** A deleted copy remembers the entry that last changed the peers. It refuses a candidate from before that, and the refusal names the entry as committed, as any peer's answer does. The candidate applies it, and needs only two votes of three.

Keeping the copy until most peers have applied the removal was not chosen: it needs a new message, and holds up drains.

**Cost.** One field of a saved record is no longer empty. A copy that an earlier release deleted has no entry to name. If the removed store is down too, two of the four voters are, and the region waits for one.

**Test.** `TestADeletedCopyTellsACandidateOfItsRemoval`, in examples/raftstore. The first case held back all that the leader hears, and no longer gets through its set-up, since a leader waits for its peers to speak before it proposes a removal. It was run with each peer held back only once it has the entry.
