# OP5: "Healthy" while no store served some keys

**Found by** a model acting as a tester, on the programs of 94ca7c1.

**How it showed.** After `store remove --give-up-keys` with no planner, and after `reset-range --all` with the stores stopped.

**Cause.** The verdict looked only at listed stores, and excused any map with no region.

**Fix.** A removed store that still leads is a problem. An empty map is excused only until a store has registered.

**Test.** `TestKeysThatNoStoreServesAreAProblem`.
