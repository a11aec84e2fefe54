# ZR14: a recovery on a slow clock doubles the IDs

- **Found by:** A model acting as tester, on the real programs.
- **How it shows:** A later restore of an earlier backup refuses the true folder until `raise-floors`.
- **Cause:** The floor counts from 2020 if the saved clock is at all later than the machine's.
- **State:** Open, and not tried. No test here shows it.
