# WR5: a replicated store that the old cluster has removed serves beside it

- **Found by:** A model acting as tester, on the real programs.
- **How it shows:** The old replicas answer, and two stores confirm writes to one key.
- **Cause:** The check of [ZR3](ZR3.md) comes before a plan, and a cluster without claims opens with none.
- **State:** Open, and not tried. Naming the stores could need the same check. The case is in `test/known/restores`.
