# ZR9: a survey opens on a folder that its own plan shows to be old

- **Found by:** A model acting as tester, on the real programs.
- **How it shows:** A copy still claimed a region that another store had taken. The cluster opened with no consent, and a write was lost.
- **Cause:** An outranked claim is not taken as evidence of a folder's age.
- **State:** Open, as part of [RT3](RT3.md), and not tried. No test here shows it.
