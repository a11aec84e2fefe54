# SK8: `storetest` passes stores that break some of the kit's rules

**Found by** planting eleven bugs in the [second store](../placement/second-store.md). The suite missed five. It soon caught one of those. These tries at the other four failed:

| The store | What was tried | Result |
|---|---|---|
| Says `ErrNotLeader` of a write whose outcome it does not know | The leader that is to be deposed hears nobody for half a second, while it is still heard. No refused write may be stored | **Kept.** It caught the bug in 3 of 3 runs, and in 14 of 18 on starved cores. So it is no planted bug of CI, which must be caught every time |
| Elects by a mere majority after a restore | A restore onto an old folder, while the only peer with the last write is cut off | It caught the bug in 3 of 3, but failed a sound store in the next whole run: a peer's roll may already know the folder for old. Asking first whether the folder is refused mended that, and then the bug was missed in 2 of 2. Taken out |
| Confirms by `VerifyLeader` | Leaving a leader with only a learner | No order holds a peer as a learner: a step that has been delivered cannot be cancelled, and the kit promotes it |
| Skips `Fits` | Nothing | The store must lose and regain its lead between the kit's stamp and its own append, and the suite has no hook there |
| Skips `Inherit` | Nothing | Each store learns the same retention point by itself, so the gap shows only for a moment. This is the case in `test/known` |

**Fixed** by testing each rule as it is stated, in place of the loss that breaking it can cause, and by new hooks in `Setting`. Each has a planted bug.

| The store | The check | Planted bug |
|---|---|---|
| Elects by a mere majority after a restore | `recovery`: no read is served while one peer that has come back is cut off | `hashistore-elect-after-a-restore` |
| Confirms by `VerifyLeader` | `answers`: during a read, the leader hears only messages that had arrived before | `hashistore-confirm-by-old-answers` |
| Skips `Fits` | `proposal`: `Proposing` holds a write while the lead goes away and comes back | `hashistore-apply-in-any-term` |
| Skips `Inherit` | `history`: a store with `LongHistory` gets a snapshot from peers that have discarded | `hashistore-inherit-nothing` |
| Counts learners, and is otherwise sound | `learner`: of two voters one is cut off, while the leader hears a third peer. That stays a learner, since each of its connections loses all after 256 KiB, and the log has longer values | `hashistore-confirm-by-a-learner` |

That check failed once in CI with "address already in use". It restarts a store at once, and the kits' `Wait` returned before their port for feed servers was closed. It now waits for that: `TestAPortIsFreeOnceItsServerHasBeenWaitedFor`.
