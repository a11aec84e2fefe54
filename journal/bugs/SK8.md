# SK8: `storetest` passes stores that break some of the kit's rules

**Found by** planting eleven bugs in the [second store](../placement/second-store.md). The suite missed five. It now catches one of those, and four are open.

| The store | What was tried | Result |
|---|---|---|
| Says `ErrNotLeader` of a write whose outcome it does not know | The leader that is to be deposed hears nobody for half a second, while it is still heard. No refused write may be stored | **Kept.** It caught the bug in 3 of 3 runs, and in 14 of 18 on starved cores. So it is no planted bug of CI, which must be caught every time |
| Elects by a mere majority after a restore | A restore onto an old folder, while the only peer with the last write is cut off | It caught the bug in 3 of 3, but failed a sound store in the next whole run: a peer's roll may already know the folder for old. Asking first whether the folder is refused mended that, and then the bug was missed in 2 of 2. Taken out |
| Confirms by `VerifyLeader` | Leaving a leader with only a learner | No order holds a peer as a learner: a step that has been delivered cannot be cancelled, and the kit promotes it |
| Skips `Fits` | Nothing | The store must lose and regain its lead between the kit's stamp and its own append, and the suite has no hook there |
| Skips `Inherit` | Nothing | Each store learns the same retention point by itself, so the gap shows only for a moment. This is the case in `test/known` |
