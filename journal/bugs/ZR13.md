# ZR13: status advises restarting a store that must wait for the floors

- **Found by:** A model acting as tester, on the real programs.
- **How it shows:** The store exits at each start. Only its own message names `raise-floors`.
- **Cause:** That refusal is not noted for status.
- **State:** Open, and not tried. No test here shows it.
