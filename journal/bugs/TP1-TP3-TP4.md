# TP1, TP3, TP4: three gaps in the rules of who owns keys

**Open, and not yet tried.** A model acting as a tester of the fixes found them. Their cases are in test/known/owners.

| ID | How it shows | Cause |
|---|---|---|
| TP1 | After a reset and the give-up of the true leader, an old folder is served, and no feed expires | `reinstate` allows a region with its old history once its rivals are removed, and the removal drops the record of what was displaced |
| TP3 | After a reset, an outdated copy shuts out a piece that was moving, until a second reset | `returnsDisplaced` pardons only the store that the map showed as leader, and not the taker |
| TP4 | After the restore of a backup from before any store, `examples/node -first` on a new folder makes a second first region | The map counts as whole once the stores that the backup knows have answered |
