# RC4: a start on the wrong disk hid a store's bounds

- **Found by:** A model acting as tester, on the real programs.
- **How it showed:** After a restore, a store without a folder started once with no bounds, and then with its own. Timestamps stayed below those.
- **Cause:** Bounds counted once, and taking a timestamp counted as giving them.
- **Fix:** For a store that came back from a restore without a folder, only giving bounds counts, and so do later ones that no rounding explains.
- **Cost:** Each such store can move timestamps ahead by its rounding once more.
- **Test:** `TestAStartOnTheWrongDiskHidesNoBound`.
