# A second store on the kit

To see whether `storekit` fits a Raft library that it was not drawn from, a model that had read neither the kit nor `examples/raftstore` wrote [hashistore](../../examples/hashistore) on hashicorp/raft v1.7.3,
from the manual and `go doc`. It passed `TestData` and `TestReplicatedNode` at its first run. It is a module of its own, so nothing else depends on that library.

| Where the library and the kit did not meet | What the store does | Not chosen |
|---|---|---|
| `VerifyLeader` counts learners, and answers to heartbeats that were sent before the call | It asks the voters for their terms | A barrier for each confirmation: ten syncs a second for each region |
| It applies nothing until it has a leader, but a survey needs the copies before | Each copy's peers are also in a record of the store's | Keeping all data on disk with its applied index: a second sync for each write |
| It writes in `NewRaft`, and `Shutdown` waits for writes, which wait for the kit | Groups start and stop on goroutines of their own | |
| It panics if it cannot save a term, which a stopped kit causes too | The error is hidden, and the store sends nothing more | |
| A copy that is dropped and given again has forgotten its promises | It heeds no earlier term, and votes only once it has caught up | A tombstone with the vote, which would not cover the log |
| It has no rule for the first election after a restore | The transport holds back pre-votes until no voter's log is ahead | Needing every pre-vote: a peer on an old folder refuses a candidate that it does not know |

It found a data race in the kit, which needs two regions and a late confirmation, and that `storehttp.Client` makes a TLS handshake for every call, for which there is now `KeptClient`. Its author had to guess at twelve points, which the manual now answers.
Of eleven bugs planted in it, one run each, the suite caught four. It has since gained checks for lagging peers and dropped copies. It missed a store without `Fits`, `Inherit` or the rule after a restore,
one that takes an unknown outcome for `ErrNotLeader`, and `VerifyLeader`. Two models that tested the store found keys such as `a//b` taken for others, and no lock on its folder. Both are mended.

Its own test kills, pauses and cuts off each region's leader under writes, with TLS and snapshots, and checks the reads and a feed against what was acknowledged.
