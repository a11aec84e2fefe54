# CM8: a removed peer's silence leaves the rest without a majority

**Found by** a model acting as tester.

**How it shows.** Peer 4 of four is dropped. Stores 2 and 3 save the entry, and are cut off before they hear of its commit. Store 1 dies and the cut ends. The region takes no write.

**Cause.** raftstore deletes a copy on the leader's word alone, and then ignores candidates, who still count it among four voters.

**Still open: no fix has been tried.**

**Case.** `TestCM8_SometimesARegionOutlivesItsLeaderAfterACutInAMove`, in test/known/stores. As first written it held back all that the leader hears, but a leader now waits for its peers to speak before it proposes a removal. So each peer is held back only once it has the entry. The control removes the peer first, and so has no short window to meet.
