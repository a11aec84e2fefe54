# ZR7: the first writes after an opening waited for no witness

- **Found by:** A model acting as tester, on the real programs.
- **How it showed:** A copy from before the store's last start was let in by the next restore, though another store had been up.
- **Cause:** A closed cluster told every store that it was witnessed. The node's 3 s of patience also ran out meanwhile.
- **Fix:** A closed cluster calls no store witnessed, and counts one that brings a roll as keeping them. The patience of a node that starts there begins with the first write that it could serve.
- **Cost:** The first writes after an opening wait for a few reports, or 3 s at most.
- **Test:** `TestAClosedClusterCallsNoStoreWitnessed`. Only the tester's case shows the node's part.
