# AR1: status says "Healthy" while keys have no route

- **Found by:** A model acting as tester, on the real programs.
- **How it shows:** After a restore, a region that no store has reported again is a gap to lookups. `quarry status` counts no gap, and `quarry scan --gaps` lists none. Plain `quarry scan` shows the region as `unconfirmed`.
- **Cause:** Only lookups and watches turn such a region into a gap. The map counts it as a region.
- **State:** Fixed. The count of regions at risk has them too, status names one, and `quarry scan --gaps` says that there are some. `TestStatusIsNotHealthyWhileKeysHaveNoRoute` is the case.
