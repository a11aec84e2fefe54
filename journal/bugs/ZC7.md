# ZC7. A store's retry waited minutes behind its own dead connection

- **Found by** a model acting as tester, with real processes.
- **How it showed.** A connection fell silent within a split of 4.5 MB. Neither that nor a later heartbeat was saved in 60 s.
- **Cause.** The server could not tell a slow sender from a dead one. So the fixes of [YB5](YB5.md) and [ZC5](ZC5.md) each chose a time that was wrong for one of them.
- **Fix.** It notes when a batch last got further. While only the sender's own share is waited for, it is cut off after 10 s of silence, and never for slowness. A gRPC message is read in steps of 128 KiB: its connection's bytes would not do, since other streams and pings go on beside a stalled one.
- **Cost.** One atomic load for each read of a framed connection. A long gRPC batch advances by about 128 KiB for each round trip, and counts as silent under 13 KiB a second. A sender that trickles keeps its host's share for as long as it does.
- **Test.** `TestARetryWaitsForItsDeadConnectionOnlyUntilThatCountsAsSilent`.
