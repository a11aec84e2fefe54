# JK4: a live majority elected nobody

**Found by** a model acting as tester, on the programs of 53a99d6f.

**How it showed.** A hashistore peer was down during a move, and the leader died later. The two peers that were left never elected one.

**Cause.** hashicorp/raft refuses a candidate that is no voter in the peer's own log.

**Fix.** The store answers pre-votes itself, and hides the candidate's ID in a vote. Terms and logs alone keep an election safe. Two more ways to stop a majority are closed: a peer that alone knew of its own removal neither campaigned nor voted for a shorter log, and a leader left a peer that had come back behind for up to 10 s. The first of those brought [NK4](NK4.md).

**Cost.** A leader asks a peer that is down for its term ten times a second.

**Tests.** `TestTheStoreConforms/move`, with `hashistore-refuse-a-newcomer`; `TestAPeerLearnsOfItsRemovalOnlyOnceThatHasCommitted`.
