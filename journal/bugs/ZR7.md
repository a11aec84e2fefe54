# ZR7: the first writes after an opening wait for no witness

- **Found by:** A model acting as tester, on the real programs.
- **How it shows:** A copy from before the store's last start was let in by the next restore, though another store had been up.
- **Cause:** The node's 3 s of patience run out while the cluster is closed and gives no rolls.
- **State:** Open, as part of [RT3](RT3.md), and not tried. No test here shows it.
