# JW2: a leader whose disk hung kept its regions

**Found by** a model acting as tester, on the programs of 53a99d6f.

**How it showed.** A hashistore region took no read or write for a minute, though two of its three peers were sound.

**Cause.** The library's heartbeats pass no disk, and the kit's rules asked nothing of a store in that state.

**Fix.** `Kit.Stalled` says that a save has hung, or that no timestamp has come, for 5 s. Rule 5 has a store send no heartbeat then. A store that was cut off from the replicas used to fall silent only by accident, since `Peer` failed: see [JD2](JD2.md).

**Cost.** A disk that needs over 5 s for one save costs its store the lead. The tester's case took 14 s to its first write, of which its client's own timeouts are a part.

**Tests.** `TestTheStoreConforms/disk`, with `hashistore-beat-on-a-hung-disk`; `TestAStoreIsStalledWhileASaveHangsOrItGetsNoTimestamps`.
