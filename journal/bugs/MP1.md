# MP1: beside an old gateway, a new store's reports were invalid

**Found by** a model acting as a tester, with a gateway of 528707f1.

**How it showed.** A split was refused as malformed, for good. `quarry status` then advised `reset-range --all`, which would have emptied the map while no owner could return.

**Cause.** A gateway reads each batch, and that one knows no `seen`. The client took its refusal for the map's verdict.

**Fix.** The client sends nothing malformed. So a gateway that says so is left, like one that is dead, and the call takes another or goes straight to the replica.

**Rejected.** Leaving `seen` out on that way: a late report could then undo a reset.

**Also mended.** A client gave no `seen` until it had heard of version 7, which a new cluster has only from its first write. It now goes by the leader's program, as it sends.

**Cost.** While every gateway is old, new stores report straight to the leader.

**Tests.** `TestReportsGoRoundAGatewayThatCannotReadThem`, `TestAFirstReportGivesAPositionToAnyLeaderThatReadsOne`.
