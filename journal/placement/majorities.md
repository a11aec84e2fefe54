# Who judges whether a region keeps its majority

## The problem

Only the replicas judged a step, once, by the map. Models acting as testers cost a region its majority in five ways: [PN8](../bugs/PN8.md), [CM7](../bugs/CM7.md), [PN6](../bugs/PN6.md), [CM6](../bugs/CM6.md) and [EL2](../bugs/EL2.md).
In each, a judgement rested on words from before the question, or was not made again when it was acted on.

## The decision

| Who | Judges | By |
|---|---|---|
| `cordon` | Whether a store can be stopped | Stores heard twice since it began, the whole map, and the steps already sent |
| The replicas | Each sending of a step | The map, with and without the cordoned stores |
| The region's leader | Each change of voters | Its peers' answers since the step came |

## Options not built

None of these was measured.

| Option | Why not |
|---|---|
| Call a peer lagging sooner | It shortens the window, and does not close it |
| Have a cordon wait for a new report of every region | It adds a heartbeat period, and the leader may still not have noticed |
| Cancel a step that has become dangerous | A peer lags for a moment after every election |
| Always drop cordoned peers first | It would spoil a region's spread where its majority is in no danger |

A peer can still die just after it has answered. No check can tell that from its dying just after the step.
