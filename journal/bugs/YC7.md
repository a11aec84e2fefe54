# YC7: status named no way past a peer that died around a restore

- **Found by:** A model acting as tester, on the real programs.
- **How it showed:** One raftstore of three registered in a closed cluster, died, and was named. Its regions took no write, and status did not say why.
- **Cause:** A region's first election needs every peer that has come back ([RT3](RT3.md)), and the operator had said that this one was left.
- **Fix:** Status names the store, and the command that gives it up. The wait stays: that peer may have the only copy of a write, if another is on an old folder.
- **Cost:** Status cannot tell whether those elections are over, so it says this of any replicated store that is down in a restored cluster.
- **Test:** `TestAPeerThatDiesAfterARestoreIsNamedWithTheWayOut`.
