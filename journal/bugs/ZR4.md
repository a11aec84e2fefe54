# ZR4: a store that was told of its removal forgets it

- **Found by:** A model acting as tester, on the real programs.
- **How it shows:** It returned alone after a restore, and served an old value.
- **Cause:** It saves nothing when it is told.
- **State:** Open, as part of [RT4](RT4.md), and not tried. No test here shows it.
