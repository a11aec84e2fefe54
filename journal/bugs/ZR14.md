# ZR14: a recovery on a slow clock doubles the IDs

- **Found by:** A model acting as tester, on the real programs.
- **How it shows:** A later restore of an earlier backup refuses the true folder until `raise-floors`.
- **Reach:** Since version 8 every upgraded cluster has [the IDs of a restored one](../ownership/jumps.md#a-counter-that-v060-lowered). A clock that was 5 s slow doubled them in a recovery just after the last allocation.
- **Cause:** The floor counts from 2020 if the saved clock is at all later than the machine's.
- **State:** Open. Counting from shortly before the saved clock was turned down, on reasoning alone. A slow clock here looks the same as a fast one on the lost leader. Two restores on true clocks, one before the saved time and one after it, could then get the same floor, and repeat IDs. Doubling costs only a `raise-floors`. The case is in `test/known/restores`.
- **Also worked out, and not built:** Counting from the moment at which the usual floor reaches the saved counter. It fails after a raised floor, when the counter got there sooner and has run on since. Any jump of over an hour's IDs needs the same `raise-floors`.
