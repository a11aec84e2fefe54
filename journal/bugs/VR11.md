# VR11: a closed cluster blamed stores and feed servers that only waited

- **Found by:** A model acting as tester, on the real programs.
- **How it showed:** Registered stores were `unowned`, and running feed servers unreachable.
- **Cause:** Both need a timestamp first, which a closed cluster refuses.
- **Fix:** `quarry stores` and `quarry status` leave those out until it opens.
- **Test:** `TestAClosedClusterBlamesNothingThatWaitsForIt`.
